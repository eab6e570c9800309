package io.onelog.systemtests.fault.injection;

import static org.awaitility.Awaitility.await;

import io.onelog.systemtests.cluster.ClusterNode;
import io.onelog.systemtests.cluster.LocalCluster;
import io.onelog.systemtests.fault.load.Load;
import java.time.Duration;
import java.util.Random;

/** Faults that last until the controller has reacted to them by itself. */
record UnattendedFaults(Load load, Random random) {
  private static final Duration PAUSE_DURATION = Duration.ofMillis(150);

  /** Exceeds the longest recovery time, which repeated demotions of one node lead to. */
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(12);

  private static final String DEMOTED_NODES = "onelog_cluster_nodes_demoted";
  private static final String REPLACING_NODES = "onelog_cluster_nodes_replacing";

  void slowDownProcess(ClusterNode node, ClusterNode observer) throws Exception {
    awaitNoDemotion(observer);
    await("the loss of every leadership of " + node)
        .atMost(LocalCluster.TIMEOUT)
        .pollInterval(PAUSE_DURATION)
        .until(
            () -> {
              node.freeze();
              Thread.sleep(PAUSE_DURATION);
              node.resume();
              return observer.fetchMetric(DEMOTED_NODES) > 0 && !observer.isLeading(node.getId());
            });
    load.awaitProgress();
    awaitNoDemotion(observer);
  }

  void killUntilRepair(ClusterNode node, ClusterNode observer) throws Exception {
    node.kill();
    await("the repair's start")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> observer.fetchMetric(REPLACING_NODES) > 0);
    if (random.nextBoolean()) {
      await("the repair's end")
          .atMost(LocalCluster.TIMEOUT)
          .until(() -> observer.fetchMetric("onelog_cluster_shards_without_spare_replica") == 0);
      load.awaitProgress();
    }
    node.restart();
    await("the replacement's end")
        .atMost(LocalCluster.TIMEOUT)
        .until(() -> observer.fetchMetric(REPLACING_NODES) == 0);
  }

  private static void awaitNoDemotion(ClusterNode observer) {
    await("the end of all demotions")
        .atMost(RECOVERY_TIMEOUT)
        .until(() -> observer.fetchMetric(DEMOTED_NODES) == 0);
  }
}
