package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Gauge;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** The report of a missing object, with collections that are far apart. */
class MissingObjectTest extends RestoreFixture {
  @Test
  void shouldEndReportSoonAfterObjectHasReturned() {
    createEvictedTopic();
    waitForBackups();
    // Its checkers, unlike those of the fixture's cluster, allow a missing object.
    RestoredCluster restored = restoreCluster(new RestoredCluster(cluster, createShape(), 1));
    ShardDirectory directory =
        requireNonNull(ShardDirectory.find(cluster.getMetadata(), cluster.getShardId(PARTITION)));
    Map.Entry<String, byte[]> first =
        restored.store.getObjects().ceilingEntry(directory.getPrefix());
    restored.store.getObjects().remove(first.getKey());
    restored.simulator.runUntil(() -> countMissingObjects(restored) == 1, TIMEOUT);

    restored.store.getObjects().put(first.getKey(), first.getValue());
    restored.simulator.runFor(Duration.ofSeconds(3));

    assertThat(countMissingObjects(restored)).isZero();
  }

  private static double countMissingObjects(RestoredCluster target) {
    return target.cluster.getNodes().stream()
        .map(node -> node.getProcess().getEnvironment().metrics())
        .flatMap(metrics -> metrics.find("onelog.tiering.missing.objects").gauges().stream())
        .mapToDouble(Gauge::value)
        .sum();
  }

  private ClusterShape createShape() {
    ClusterShape source = cluster.getShape();
    SortedMap<String, String> tuning = new TreeMap<>(source.tuning());
    tuning.put("tiering.collection_interval", "30s");
    return new ClusterShape(
        source.nodeRoles(), source.shardCount(), source.sessionShardCount(), 0, tuning);
  }
}
