package io.onelog.systemtests.stored;

import io.onelog.systemtests.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Like {@link StoredDataIT}, with the state of the features that the first releases lack. The first
 * test writes {@code target/rich-stored-data.tar.gz}, which a release copies to {@code
 * src/test/stored-data/rich}. State with the prefix "old" is in segments and snapshots, and state
 * with the prefix "new" is in the write-ahead log too.
 */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RichStoredDataIT {
  @RegisterExtension static final LocalCluster CLUSTER = DataArchives.createCluster();

  private final DataArchives archives = new DataArchives(CLUSTER);

  @Test
  @Order(1)
  void shouldOpenDataOfThisVersion() throws Exception {
    archives.disableRetention();
    Path archive;
    try (StoredMqttState oldState = new StoredMqttState(CLUSTER, "old");
        StoredMqttState newState = new StoredMqttState(CLUSTER, "new")) {
      new StoredKafkaState(CLUSTER, "old").writeState();
      oldState.writeState();
      archives.writeFiller();
      new StoredKafkaState(CLUSTER, "new").writeState();
      newState.writeState();
      archive = archives.saveArchive(Path.of("target/rich-stored-data.tar.gz"));
    }

    verifyArchive(archive);
  }

  @ParameterizedTest
  @Order(2)
  @MethodSource("listReleasedArchives")
  void shouldOpenDataOfRelease(Path archive) throws Exception {
    verifyArchive(archive);
  }

  static List<Path> listReleasedArchives() throws IOException {
    return DataArchives.listArchives(Path.of("src/test/stored-data/rich"));
  }

  /** The second start reads what the migrations of the first one have written. */
  private void verifyArchive(Path archive) throws Exception {
    archives.restoreArchive(archive);
    verifyState("new");
    archives.verifyStorage();
    archives.restartNodes();
    verifyState("old");
    archives.verifyStorage();
  }

  private static void verifyState(String prefix) throws Exception {
    new StoredKafkaState(CLUSTER, prefix).verifyState();
    try (StoredMqttState state = new StoredMqttState(CLUSTER, prefix)) {
      state.verifyState();
    }
  }
}
