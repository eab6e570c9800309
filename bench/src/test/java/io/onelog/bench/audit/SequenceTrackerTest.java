package io.onelog.bench.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.audit.RecordedRun.Message;
import io.onelog.bench.workload.DeviceRange;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class SequenceTrackerTest {
  @Property(seed = "1", tries = 300)
  void shouldCountLikeAnAuditThatStoresEveryMessage(
      @ForAll @Size(max = 30)
          List<@IntRange(max = RecordedRun.MESSAGE_COUNT - 1) Integer> indexes) {
    RecordedRun run = new RecordedRun(2);
    List<Message> sent = RecordedRun.createMessages();
    run.log.clear();
    indexes.forEach(index -> run.log.add(sent.get(index)));
    Set<Message> seen = new HashSet<>();
    int reorderedCount = 0;
    for (Message message : run.log) {
      if (seen.add(message)
          && seen.stream()
              .anyMatch(
                  other ->
                      other.device() == message.device()
                          && other.sequence() > message.sequence())) {
        reorderedCount++;
      }
    }

    AuditResult result = run.audit();

    assertThat(result.countFaults(FindingKind.LOST)).isEqualTo(sent.size() - seen.size());
    assertThat(result.countFaults(FindingKind.DUPLICATED)).isEqualTo(indexes.size() - seen.size());
    assertThat(result.countFaults(FindingKind.REORDERED)).isEqualTo(reorderedCount);
    assertThat(result.readers().getFirst().readCount()).isEqualTo(seen.size());
  }

  @Example
  void shouldReportGapsBeyondTheLimitInsteadOfStoringThem() {
    Findings findings = new Findings();
    SequenceTracker tracker = new SequenceTracker("reader", new DeviceRange(7, 8), findings);

    for (int count = 0; count < SequenceTracker.MAX_GAPS + 3; count++) {
      tracker.recordMessage(7, 2 * count + 1);
    }

    assertThat(tracker.createLedger().gaps()).hasSize(SequenceTracker.MAX_GAPS);
    assertThat(findings.toList()).extracting(Finding::count).containsExactly(3L);
  }
}
