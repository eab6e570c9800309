package io.onelog.metadata.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamTableTest {
  private static final int NODE_COUNT = 5;
  private static final List<String> LEVELS = List.of("a", "ab", "b", "");

  private final Random random = new Random(1);
  private final StreamTable table = new StreamTable();
  private final SortedMap<Integer, StreamInfo> expectedStreams = new TreeMap<>();

  @Test
  void shouldAgreeWithFullScanAfterRandomChanges() {
    for (int step = 0; step < 3000; step++) {
      int streamId = random.nextInt(1, 12);
      applyRandomChange(streamId);
      verifyTotals();
      if (random.nextInt(8) == 0) {
        TopicTemplate template = createTemplate();
        assertThat(table.findOverlappingStream(template))
            .isEqualTo(
                expectedStreams.values().stream()
                    .filter(stream -> template.overlaps(stream.config().template()))
                    .findFirst()
                    .orElse(null));
        assertThat(table.getStreamByName("s" + streamId)).isEqualTo(expectedStreams.get(streamId));
        assertThat(table.listStreams()).containsExactlyElementsOf(expectedStreams.values());
      }
    }
  }

  private void applyRandomChange(int streamId) {
    StreamInfo stream = expectedStreams.get(streamId);
    if (random.nextInt(5) == 0) {
      assertThat(table.removeStream(streamId)).isEqualTo(expectedStreams.remove(streamId));
    } else if (stream == null || random.nextInt(4) == 0) {
      StreamInfo created =
          new StreamInfo(
              streamId,
              new UUID(1, streamId),
              "s" + streamId,
              new StreamConfig(
                  createTemplate(), StreamConfig.UNLIMITED, StreamConfig.UNLIMITED, false),
              Stream.generate(this::createShard).limit(random.nextInt(1, 4)).toList());
      assertThat(table.putStream(created)).isEqualTo(expectedStreams.put(streamId, created));
    } else {
      ShardId shardId = new ShardId(streamId, random.nextInt(stream.getShardCount()));
      List<ShardInfo> shards = new ArrayList<>(stream.shards());
      ShardInfo moving = createShard().withTarget(chooseReplicas());
      assertThat(table.getShard(shardId)).isEqualTo(shards.set(shardId.index(), moving));
      table.putShard(shardId, moving);
      expectedStreams.put(streamId, stream.withShards(shards));
    }
  }

  private void verifyTotals() {
    StreamTotals totals = table.getTotals();
    List<ShardInfo> shards =
        expectedStreams.values().stream().flatMap(stream -> stream.shards().stream()).toList();
    assertThat(shards).hasSize(totals.getShardCount());
    assertThat(totals.getSizeBytes())
        .isEqualTo(
            expectedStreams.values().stream().mapToLong(ControllerSizes::measureStream).sum());
    int nodeId = random.nextInt(NODE_COUNT);
    assertThat(shards)
        .filteredOn(shard -> shard.replicas().contains(nodeId))
        .hasSize(totals.getReplicaCount(nodeId));
    assertThat(shards)
        .filteredOn(shard -> shard.getTargetReplicas().contains(nodeId))
        .hasSize(totals.getTargetReplicaCount(nodeId));
    assertThat(shards)
        .filteredOn(shard -> shard.getPreferredLeaderId() == nodeId)
        .hasSize(totals.getPreferredLeaderCount(nodeId));
  }

  private TopicTemplate createTemplate() {
    List<String> levels = new ArrayList<>();
    random
        .ints(random.nextInt(4), 0, LEVELS.size())
        .forEach(index -> levels.add(LEVELS.get(index)));
    levels.add(random.nextInt(levels.size() + 1), "{key}");
    return TopicTemplate.parse(String.join("/", levels) + (random.nextBoolean() ? "/#" : ""));
  }

  private ShardInfo createShard() {
    List<Integer> replicas = chooseReplicas();
    return new ShardInfo(replicas, replicas.getFirst(), 1, replicas, List.of(), 0);
  }

  private List<Integer> chooseReplicas() {
    return random.ints(0, NODE_COUNT).distinct().limit(3).boxed().toList();
  }
}
