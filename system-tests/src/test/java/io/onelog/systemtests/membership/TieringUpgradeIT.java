package io.onelog.systemtests.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.systemtests.client.Program;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.cluster.MinioServer;
import io.onelog.systemtests.cluster.TieringTuning;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A cluster of version 2 gains an object store through a rolling upgrade under load. */
class TieringUpgradeIT {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);

  @Test
  void shouldUploadExistingRecordsOnlyAfterFinalization() throws Exception {
    try (OperatedCluster cluster = new OperatedCluster("TieringUpgradeIT");
        MinioServer server = new MinioServer(cluster.getDirectory().resolve("minio"));
        AuditedLoad load = new AuditedLoad(cluster)) {
      cluster.selectBuild(
          PreviousBuild.createLauncher(
              cluster.getDirectory().resolve("previous"), ClusterVersion.V2));
      cluster.setEnvironment(Map.of("ONELOG_TUNING_STORAGE_SEGMENT_BYTES", "256KiB"));
      for (int nodeId : NODE_IDS) {
        cluster.addNode(nodeId);
      }
      cluster.runSuccessfully("node wait 0 1 2");

      cluster.selectBuild(OperatedCluster.LAUNCHER);
      cluster.setEnvironment(TieringTuning.addTo(server.getNodeEnvironment()));
      for (int nodeId : NODE_IDS) {
        cluster.waitForProbe(nodeId, "stoppable");
        load.ensureRunning(0, 1, 2);
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
        cluster.waitForProbe(nodeId, "synced");
      }
      String alterCommand = "stream alter readings --local-retention-time=1s";
      assertThat(cluster.runCommand(alterCommand).output()).contains("cluster version 3");
      assertThat(server.openStore().listKeys("")).isEmpty();

      cluster.runSuccessfully("upgrade finalize");
      load.ensureRunning(0, 1, 2);
      cluster.runSuccessfully(alterCommand);
      load.finishAndAudit();

      await("the eviction of every shard")
          .atMost(LocalCluster.TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(
                          cluster
                              .fetchDocument(0, "/v1/streams/readings")
                              .findValues("local_start_offset"))
                      .isNotEmpty()
                      .allMatch(offset -> offset.asLong() > 0));
      assertThat(
              Program.run(
                  "kcat -C -b %s -t readings -e -q -f %%o\\n"
                      .formatted(cluster.getKafkaAddress(0))))
          .hasSize(cluster.fetchDocument(0, "/v1/streams/readings").get("record_count").asInt())
          .filteredOn("0"::equals)
          .hasSize(cluster.fetchDocument(0, "/v1/streams/readings").get("shard_count").asInt());
    }
  }
}
