package io.onelog.systemtests.fault.injection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Partitions and full disks. They need root in network and mount namespaces of the test's own,
 * which {@code scripts/fault-test} creates. Each data directory is a tmpfs, and each node runs
 * under its own group id, by which nftables recognizes its connections on loopback.
 */
public final class Sandbox {
  private static final int FIRST_GROUP_ID = 61_000;
  private static final String DISK_SIZE = "4g";

  /** A tmpfs cannot shrink below its usage, which grows between the measurement and the remount. */
  private static final int SLACK_BYTES = 32 * 1024 * 1024;

  private Sandbox() {}

  /** Returns whether {@code scripts/fault-test} has created the namespaces. */
  public static boolean isAvailable() {
    return Boolean.getBoolean("onelog.sandbox");
  }

  /** Moves every node of the idle {@code cluster} to its own disk and group id. */
  public static void adoptCluster(LocalCluster cluster) throws IOException, InterruptedException {
    cluster.getNodes().forEach(ClusterNode::kill);
    for (ClusterNode node : cluster.getStorageNodes()) {
      Path copy = DataFiles.copyDirectory(node);
      Program.run(
          "mount -t tmpfs -o size=%s tmpfs %s".formatted(DISK_SIZE, node.getDataDirectory()));
      DataFiles.restoreDirectory(node, copy);
    }
    for (ClusterNode node : cluster.getNodes()) {
      node.setCommandPrefix(List.of("setpriv", "--clear-groups", "--regid=" + getGroupId(node)));
      node.restart();
    }
    Program.run(
        "nft -f -",
        "add table ip faults",
        "add chain ip faults marks { type filter hook output priority 0; }",
        "add chain ip faults drops { type filter hook input priority 0; }");
    for (ClusterNode node : cluster.getNodes()) {
      Program.run(
          "nft add rule ip faults marks ct direction original meta skgid %1$d ct mark set %1$d"
              .formatted(getGroupId(node)));
    }
    cluster.awaitRecovery();
  }

  /** Drops every packet between two nodes, in both directions. */
  static void cutLink(ClusterNode first, ClusterNode second)
      throws IOException, InterruptedException {
    Program.run("nft -f -", formatDropRule(first, second), formatDropRule(second, first));
  }

  static void restoreLinks() throws IOException, InterruptedException {
    Program.run("nft flush chain ip faults drops");
  }

  /**
   * Fills the disk with a file, and again once the node has released its reserve, so that further
   * allocations fail with ENOSPC.
   */
  static void fillDisk(ClusterNode node) throws IOException, InterruptedException {
    FileStore store = Files.getFileStore(node.getDataDirectory());
    resizeDisk(
        node, String.valueOf(store.getTotalSpace() - store.getUnallocatedSpace() + SLACK_BYTES));
    extendFillerFile(node, store);
    await("release of the disk reserve of " + node)
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> Files.notExists(node.getDataDirectory().resolve("reserve")));
    extendFillerFile(node, store);
  }

  private static void extendFillerFile(ClusterNode node, FileStore store) {
    try (OutputStream output =
        Files.newOutputStream(
            getFillerFile(node), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      output.write(new byte[Math.toIntExact(store.getUnallocatedSpace() + SLACK_BYTES)]);
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("No space left");
    }
  }

  static void freeDisk(ClusterNode node) throws IOException, InterruptedException {
    Files.delete(getFillerFile(node));
    resizeDisk(node, DISK_SIZE);
  }

  private static void resizeDisk(ClusterNode node, String size)
      throws IOException, InterruptedException {
    Program.run("mount -o remount,size=%s %s".formatted(size, node.getDataDirectory()));
  }

  private static Path getFillerFile(ClusterNode node) {
    return node.getDataDirectory().resolve("filler");
  }

  private static String formatDropRule(ClusterNode initiator, ClusterNode acceptor) {
    return "add rule ip faults drops ct mark %d meta l4proto tcp ct original proto-dst %d drop"
        .formatted(getGroupId(initiator), acceptor.getClusterPort());
  }

  private static int getGroupId(ClusterNode node) {
    return FIRST_GROUP_ID + node.getId();
  }
}
