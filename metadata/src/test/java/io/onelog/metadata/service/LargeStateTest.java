package io.onelog.metadata.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.testing.SimulatedMetadataCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nodes register no heap, so nothing is refused, as with state that version 0.1.0 stored. */
class LargeStateTest extends ClusterTestBase {
  private static final int SHARD_COUNT = 600;
  private static final int GROUP_COUNT = 20;

  /** All groups together then exceed the limit of a message. */
  private static final String METADATA = "m".repeat(3_000);

  private final Map<ShardId, CommittedOffset> offsets = new TreeMap<>();

  @BeforeEach
  void commitGroups() {
    cluster.startVoters();
    cluster.waitUntilReady();
    int streamId = 0;
    for (String name : List.of("first", "second", "third", "fourth")) {
      streamId =
          (int)
              cluster
                  .executeCommand(
                      0,
                      new Command.CreateStream(
                          name, SHARD_COUNT, StreamConfig.createDefault(name), false))
                  .value();
    }
    for (int index = 0; index < SHARD_COUNT; index++) {
      offsets.put(new ShardId(streamId, index), new CommittedOffset(index, -1, METADATA));
    }
    for (int index = 0; index < GROUP_COUNT; index++) {
      assertThat(
              cluster
                  .executeCommand(0, new Command.CommitOffsets("group" + index, -1, offsets))
                  .isOk())
          .isTrue();
    }
  }

  @Test
  void shouldSendStateAboveMessageLimitAfterFailoverAndRestart() {
    int leaderId = cluster.getControllerLeaderId();

    crashNode(leaderId);
    simulator.runUntil(() -> !getMetadata().isAlive(leaderId), TIMEOUT);
    startAndRegister(leaderId);

    verifyImages();
  }

  @Test
  void shouldRepeatTransferThatPartitionInterrupts() {
    int nodeId = (cluster.getControllerLeaderId() + 1) % 3;
    crashNode(nodeId);
    SimulatedMetadataCluster.Node node = cluster.startNode(nodeId);
    simulator.runUntil(
        () -> node.getEnvironment().metrics().counter("onelog.metadata.update.parts").count() > 3,
        TIMEOUT);

    isolateNode(nodeId);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(node.getClient().getGroups().getGroups()).isEmpty();
    simulator.getNetwork().heal();
    simulator.runUntil(() -> node.getClient().getIncarnation() > 0, TIMEOUT);

    verifyImages();
  }

  private void verifyImages() {
    for (SimulatedMetadataCluster.Node node : cluster.getRunningNodes()) {
      assertThat(cluster.executeCommand(node.id(), new Command.Barrier()).isOk()).isTrue();
      assertThat(node.getClient().getMetadata().getStreams()).hasSize(10);
      assertThat(
              node.getClient().getGroups().getGroups().stream()
                  .filter(group -> group.offsets().equals(offsets))
                  .count())
          .isEqualTo(GROUP_COUNT);
    }
  }
}
