package io.onelog.simulation;

import static io.onelog.simulation.SplitScenario.CHILD;
import static io.onelog.simulation.SplitScenario.MOVED_TOPIC;
import static io.onelog.simulation.SplitScenario.PARENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.metadata.Command;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.NodeRole;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A serving leader gives up the unreadable last record of a split's parent. */
class SplitAfterDamageTest extends SplitGroupsFixture {
  private static final String DAMAGED_PAYLOAD = "the parent's last record";

  SplitAfterDamageTest() {
    super(Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNotHoldGroupForRecordWhoseLossIsAccepted(boolean isLeaderFailing) {
    scenario.publishMessage(MOVED_TOPIC, DAMAGED_PAYLOAD, false);
    kafka.commitOffset(PARENT, RECORD_COUNT);
    splitStream();
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    assertThat(canFetchChild(waitingOffset)).isFalse();

    new SpanLossScenario(scenario.simulation, isLeaderFailing).runSteps();

    kafka.closeConnections();
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(10))).isTrue();
  }

  private static final class SpanLossScenario extends FocusedScenario {
    private final boolean isLeaderFailing;

    SpanLossScenario(Simulation simulation, boolean isLeaderFailing) {
      super("span-loss", simulation);
      this.isLeaderFailing = isLeaderFailing;
    }

    @Override
    void runSteps() {
      ShardId parentId = cluster.getShardId(PARENT);
      forceCheckpoint("filler");
      List<SimulatedNode> nodes = cluster.getNodes(NodeRole.STORAGE);
      // A restart empties the caches.
      for (SimulatedNode node : nodes) {
        stopNodes(List.of(node));
        faults.runNode(node);
        simulation.recover();
      }
      nodes.forEach(node -> damageSegment(node, parentId, DAMAGED_PAYLOAD));
      Replica leader = waitForWritableLeader(parentId);
      GrowthStep step =
          cluster.getMetadata().getStream(parentId.streamId()).growthSteps().getLast();
      kafka.readValues(PARENT, 0);
      waitUntil(() -> !leader.listUnreadableSpans().isEmpty(), () -> "no span is reported");
      leader.acceptSpanLoss(leader.listUnreadableSpans(), List.of());
      waitUntil(() -> leader.listUnreadableSpans().isEmpty(), () -> "a span is still reported");
      if (isLeaderFailing) {
        SimulatedNode node = cluster.findNode(cluster.getMetadata().getLeaderId(parentId));
        node.getProcess().crash();
        faults.runNode(node);
        simulation.recover();
        // This is the controller's state if the failed leader's report has not arrived.
        Command report =
            new Command.ReportRecordEnds(
                parentId, step.handoffOffsets().getFirst(), step.recordEnds().get(0));
        node.submitCommand(report, result -> assertThat(result.isOk()).isTrue());
        simulation.recover();
      }
    }
  }
}
