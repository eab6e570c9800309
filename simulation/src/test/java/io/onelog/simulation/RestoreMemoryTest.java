package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ShardDirectory;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoreMemoryTest extends TieringFixture {
  private static final int SESSION_SHARD_COUNT = 6;

  RestoreMemoryTest() {
    super(createShape());
  }

  private static ClusterShape createShape() {
    ClusterShape shape = ClusterShape.createFixedShape();
    TreeMap<String, String> tuning = new TreeMap<>(shape.tuning());
    tuning.put("transport.shard_loop_count", "1");
    return new ClusterShape(
        shape.nodeRoles(), shape.shardCount(), SESSION_SHARD_COUNT, shape.rackCount(), tuning);
  }

  /** A load reads its head, and then its snapshot. */
  @Test
  void shouldLoadOneSessionShardPerLoopAtATime() {
    RestoreFixture.waitForBackups(cluster);
    List<String> prefixes =
        IntStream.range(0, SESSION_SHARD_COUNT)
            .mapToObj(index -> new ShardId(StreamInfo.SESSION_STREAM_ID, index))
            .map(id -> requireNonNull(ShardDirectory.find(cluster.getMetadata(), id)))
            .map(BackupKeys::formatShardPrefix)
            .toList();
    RestoredCluster restored = new RestoredCluster(cluster);
    restored.prepareVoters(false);
    Set<String> startedPrefixes = new HashSet<>();
    int[] startedCountAtFirstSnapshot = {0};
    restored.store.setDownloadListener(
        key -> {
          List<String> matches = prefixes.stream().filter(key::startsWith).toList();
          startedPrefixes.addAll(matches);
          if (!matches.isEmpty()
              && key.endsWith(BackupKeys.SNAPSHOT_NAME)
              && startedCountAtFirstSnapshot[0] == 0) {
            startedCountAtFirstSnapshot[0] = startedPrefixes.size();
          }
        });
    restored.store.setMaxLatency(Duration.ofMillis(100));

    restored.startNodes();

    assertThat(startedPrefixes).hasSize(SESSION_SHARD_COUNT);
    assertThat(startedCountAtFirstSnapshot[0]).isEqualTo(1);
  }
}
