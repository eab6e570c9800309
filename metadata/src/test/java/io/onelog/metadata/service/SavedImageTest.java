package io.onelog.metadata.service;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.User;
import io.onelog.metadata.consensus.ChecksumFrame;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import io.onelog.testkit.SimulatedDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SavedImageTest extends ClusterTestBase {
  /** Release dc5d4cc left the files of a former storage node as they were. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotLoadDeletedUserFromFileOfFormerStorageNode(boolean isStorageRoleRestored) {
    cluster.startVoters();
    stopAllWithOutdatedFiles(0, 3);

    NodeRole[] roles =
        isStorageRoleRestored ? NodeRole.values() : new NodeRole[] {NodeRole.CONTROLLER};
    Node node = cluster.startNode(ClusterMetadataBuilder.createDescriptor(0, roles));
    simulator.runFor(TIMEOUT);

    ClusterMetadata loaded = node.service().getSavedView().getMetadata();
    assertThat(loaded.getNodes()).hasSize(3);
    assertThat(loaded.getAccessControl().users()).doesNotContainKey("former");
  }

  /** Release dc5d4cc may have stopped updating its file, and only a consensus log can tell. */
  @ParameterizedTest
  @CsvSource({"0, true, true", "3, true, false", "3, false, true"})
  void shouldLoadFileOfOldestReleaseOnlyOnVoter(int nodeId, boolean isOldest, boolean isLoaded)
      throws IOException {
    cluster.startVoters();
    var nonVoter = ClusterMetadataBuilder.createDescriptor(3, NodeRole.STORAGE);
    cluster.startNode(nonVoter);
    cluster.waitUntilReady();
    simulator.runFor(TIMEOUT);
    IntStream.range(0, 4).forEach(this::crashNode);
    if (isOldest) {
      installFileOfOldestRelease(nodeId);
    }

    Node node =
        cluster.startNode(
            nodeId == 3 ? nonVoter : ClusterMetadataBuilder.createDescriptor(0, NodeRole.values()));
    simulator.runFor(TIMEOUT);

    assertThat(node.service().getSavedView().getMetadata().getVersion() > 0).isEqualTo(isLoaded);
  }

  /** A payload starts with its format version and the disk id, which must be the node's. */
  private void installFileOfOldestRelease(int nodeId) throws IOException {
    SimulatedDisk.Image disk = getDisk(nodeId).copyImage();
    Map<String, byte[]> files = new TreeMap<>(disk.files());
    WireReader current =
        new WireReader(
            requireNonNull(ChecksumFrame.unwrap(requireNonNull(files.get("metadata-image")))));
    current.skip(1);
    try (InputStream input = getClass().getResourceAsStream("metadata-image-dc5d4cc")) {
      ByteBuffer oldest =
          ByteBuffer.wrap(requireNonNull(ChecksumFrame.unwrap(input.readAllBytes())));
      WireWriter payload = new WireWriter().writeByte(oldest.get());
      var _ = new WireReader(oldest).readVarint();
      payload.writeVarint(current.readVarint()).writeRaw(oldest);
      files.put("metadata-image", ChecksumFrame.wrap(payload.toByteArray()).array());
    }
    files.remove("metadata-image-copy");
    getDisk(nodeId).restoreImage(new SimulatedDisk.Image(files, disk.directories()));
  }

  /** An undeclared copy equals the directory of a survivor that restarts. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void shouldServeOlderCopyThatStartsAloneOnlyIfItIsUndeclared(boolean isDeclared) {
    cluster.startVoters();
    createFormerUser();
    SimulatedDisk.Image olderCopy = getDisk(0).copyImage();
    changeAccess(new AccessChange.DeleteUser("former"));
    IntStream.range(0, 3).forEach(this::crashNode);
    getDisk(0).restoreImage(olderCopy);
    if (isDeclared) {
      cluster.declareRestored(0);
    }

    Node node = cluster.startNode(ClusterMetadataBuilder.createDescriptor(0, NodeRole.values()));
    simulator.runFor(TIMEOUT);

    ClusterMetadata loaded = node.service().getSavedView().getMetadata();
    assertThat(loaded.getAccessControl().users().containsKey("former")).isEqualTo(!isDeclared);
  }

  private void createFormerUser() {
    User.Login login = new User.Login(List.of(), true);
    changeAccess(
        new AccessChange.CreateUser(new User("former", List.of(), login, User.Quota.UNLIMITED, 0)));
  }

  private void stopAllWithOutdatedFiles(int nodeId, int nodeCount) {
    createFormerUser();
    Map<String, byte[]> oldFiles = getDisk(nodeId).copyImage().files();
    changeAccess(new AccessChange.DeleteUser("former"));
    IntStream.range(0, nodeCount).forEach(this::crashNode);
    SimulatedDisk.Image disk = getDisk(nodeId).copyImage();
    Map<String, byte[]> files = new TreeMap<>(disk.files());
    for (String path : List.of("metadata-image", "metadata-image-copy")) {
      files.put(path, oldFiles.get(path));
    }
    getDisk(nodeId).restoreImage(new SimulatedDisk.Image(files, disk.directories()));
  }

  private void changeAccess(AccessChange change) {
    assertThat(cluster.executeCommand(0, new Command.ChangeAccess(change)).isOk()).isTrue();
    simulator.runFor(TIMEOUT);
  }
}
