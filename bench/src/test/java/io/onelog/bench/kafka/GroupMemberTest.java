package io.onelog.bench.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.Finding;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.GroupTracker;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.WorkloadKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class GroupMemberTest {
  private static final TopicPartition PARTITION = new TopicPartition(RunPlan.READINGS_TOPIC, 0);
  private static final int START_OFFSET = 100;

  private final RunPlan plan = TestPlans.createPlan(WorkloadKind.DENSE, "--devices=1");
  private final TaskContext context = TestPlans.createContext(plan);
  private final GroupTracker tracker =
      new GroupTracker(plan, 0, new long[] {START_OFFSET}, context.findings());
  private final Map<TopicPartition, OffsetAndMetadata> brokerOffsets = new HashMap<>();
  private final MockConsumer<byte[], byte[]> consumer =
      new MockConsumer<>("none") {
        @Override
        public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
            Set<TopicPartition> partitions) {
          return brokerOffsets;
        }
      };
  private final GroupMember member = new GroupMember(context, 0, tracker, consumer);

  @BeforeEach
  void assignPartition() {
    consumer.assign(List.of(PARTITION));
    member.onPartitionsAssigned(List.of(PARTITION));
  }

  @Test
  void shouldNotCountRecordsReadAgainAfterRebalanceAsDuplicates() {
    pollReadings(0, 2, true);
    pollReadings(2, 5, false);

    rebalance(START_OFFSET + 2);
    pollReadings(2, 7, false);

    assertThat(context.findings().toList()).isEmpty();
    assertThat(tracker.createLedger().readings().duplicateCounts()).containsExactly(0);
    assertThat(context.metrics().getCounts())
        .containsEntry(Counter.READINGS_CONSUMED, 7L)
        .containsEntry(Counter.REBALANCES, 1L);
  }

  @Test
  void shouldReportCommittedOffsetThatTheBrokerLost() {
    pollReadings(0, 5, true);

    rebalance(START_OFFSET + 4);

    assertThat(context.findings().toList())
        .extracting(Finding::fault)
        .containsExactly(FindingKind.OFFSET_RESET);
  }

  @Test
  void shouldReportOffsetOutOfRangeAndKeepPosition() {
    pollReadings(0, 2, false);
    consumer.setPollException(new OffsetOutOfRangeException(Map.of(PARTITION, START_OFFSET + 2L)));

    member.pollOnce(false);

    assertThat(context.findings().toList())
        .extracting(Finding::fault)
        .containsExactly(FindingKind.OFFSET_RESET);
    assertThat(consumer.position(PARTITION)).isEqualTo(START_OFFSET + 2);
  }

  @Test
  void shouldAuditPartitionThatIsAddedDuringRun() {
    TopicPartition child = new TopicPartition(RunPlan.READINGS_TOPIC, 1);
    long childStartOffset = 1_000_000_000;
    pollReadings(0, 2, true);
    assertThat(tracker.hasReached(new long[] {START_OFFSET + 2, childStartOffset})).isFalse();

    brokerOffsets.put(child, new OffsetAndMetadata(childStartOffset));
    consumer.updateBeginningOffsets(Map.of(child, childStartOffset));
    consumer.assign(List.of(PARTITION, child));
    member.onPartitionsAssigned(List.of(child));
    assertThat(tracker.hasReached(new long[] {START_OFFSET + 2, childStartOffset})).isTrue();

    ConsumerRecord<byte[], byte[]> reading = TestPlans.createReading(plan, 0, 0, 2);
    consumer.addRecord(
        new ConsumerRecord<>(
            child.topic(), 1, childStartOffset + 1, reading.key(), reading.value()));
    member.pollOnce(false);

    assertThat(context.findings().toList())
        .extracting(Finding::fault)
        .containsExactly(FindingKind.OFFSET_GAP);
    assertThat(context.metrics().getCounts()).containsEntry(Counter.READINGS_CONSUMED, 3L);
  }

  private void pollReadings(int startSequence, int endSequence, boolean commit) {
    for (int sequence = startSequence; sequence < endSequence; sequence++) {
      consumer.addRecord(TestPlans.createReading(plan, START_OFFSET + sequence, 0, sequence));
    }
    member.pollOnce(commit);
  }

  private void rebalance(long committedOffset) {
    brokerOffsets.put(PARTITION, new OffsetAndMetadata(committedOffset));
    member.onPartitionsRevoked(List.of(PARTITION));
    member.onPartitionsAssigned(List.of(PARTITION));
  }
}
