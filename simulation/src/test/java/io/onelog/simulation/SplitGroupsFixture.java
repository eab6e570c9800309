package io.onelog.simulation;

import static io.onelog.simulation.SplitScenario.CHILD;
import static io.onelog.simulation.SplitScenario.MOVED_TOPIC;
import static io.onelog.simulation.SplitScenario.PARENT;
import static io.onelog.simulation.SplitScenario.STREAM_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.metadata.GrowthStep;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.cluster.ClusterShape;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;

/** A stream whose only shard has three records, and the steps of the tests of its split. */
abstract class SplitGroupsFixture {
  static final long BASE_OFFSET = GrowthStep.RESERVED_OFFSET_COUNT;
  static final int RECORD_COUNT = 3;

  final ScriptedScenario scenario;
  final ScriptedKafkaClient kafka;

  SplitGroupsFixture(Map<String, String> addedTuning) {
    ClusterShape fixed = ClusterShape.createFixedShape();
    SortedMap<String, String> tuning = new TreeMap<>(fixed.tuning());
    tuning.putAll(addedTuning);
    scenario = new ScriptedScenario(new ClusterShape(fixed.nodeRoles(), 1, 1, 0, tuning));
    kafka = scenario.kafka;
  }

  @BeforeEach
  void createParent() {
    kafka.createTopic(STREAM_NAME, 0, Map.of());
    scenario.simulation.recover();
    for (int count = 0; count < RECORD_COUNT; count++) {
      scenario.publishMessage(MOVED_TOPIC, "old", false);
    }
  }

  void splitStream() {
    kafka.addPartitions(STREAM_NAME, 2);
    scenario.simulation.recover();
    scenario.publishMessage(MOVED_TOPIC, "new", false);
  }

  /** Lets the wait after a reset time out, and repeats the reset with the same offsets. */
  void assertSecondResetWaitsAgain() {
    Map<TopicPartition, Long> startOffsets = Map.of(PARENT, 0L, CHILD, BASE_OFFSET);
    kafka.commitOffsets(startOffsets);
    long waitingOffset = kafka.readCommittedOffset(CHILD);
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(40))).isTrue();
    kafka.commitOffset(CHILD, BASE_OFFSET + 1);

    kafka.commitOffsets(startOffsets);

    assertThat(kafka.readCommittedOffset(CHILD)).isEqualTo(waitingOffset);
    assertThat(canFetchChildWithin(waitingOffset, Duration.ofSeconds(15))).isFalse();
  }

  boolean canFetchChild(long offset) {
    return canFetchChildWithin(offset, Duration.ofSeconds(1));
  }

  boolean canFetchChildWithin(long offset, Duration timeout) {
    long deadlineNanos = scenario.simulator.getNowNanos() + timeout.toNanos();
    scenario.simulator.runFor(Duration.ofMillis(100));
    while (scenario.simulator.getNowNanos() < deadlineNanos) {
      if (kafka.canFetchRecord(CHILD, offset, IsolationLevel.READ_UNCOMMITTED)) {
        return true;
      }
      kafka.closeConnections();
    }
    return false;
  }
}
