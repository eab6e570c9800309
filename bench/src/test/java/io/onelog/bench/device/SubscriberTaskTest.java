package io.onelog.bench.device;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.Auditor;
import io.onelog.bench.audit.Finding;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.Credentials;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.WorkloadKind;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SubscriberTaskTest {
  /** The readings are acknowledged after the subscriber's session has ended with its node. */
  @Test
  @Timeout(60)
  void shouldNotReportLossAfterItsNodeStops() throws InterruptedException {
    var workload =
        TestPlans.createPlan(
                WorkloadKind.FLEET,
                "--devices=2 --rate=10 --warmup=0 --duration=1 --qos0-percent=0 --command-rate=0 --mqtt-subscriber")
            .workload();
    Ledgers ledgers = Ledgers.createEmpty();
    AcknowledgingBroker broker = new AcknowledgingBroker(1);
    RunPlan plan =
        new RunPlan(1, workload, List.of(broker.getAddress()), List.of(), Credentials.NONE);
    TaskContext context = TestPlans.createContext(plan);
    try (SubscriberTask subscriber = new SubscriberTask(context)) {
      try (broker) {
        waitUntil(subscriber::isReady);
        assertThat(subscriber.isDrained()).isFalse();
      }
      waitUntil(subscriber::isDrained);
      subscriber.stop(ledgers);
    }
    var sent = Ledgers.SendLedger.createEmpty(new DeviceRange(0, 2));
    Arrays.fill(sent.sentCounts(), 5);
    Arrays.fill(sent.acknowledgedCounts(), 5);
    ledgers.readingsSent().add(sent);

    var findings =
        Auditor.audit(plan, ledgers, new long[] {10}, List.of(), context.findings()).findings();

    assertThat(findings)
        .extracting(Finding::fault)
        .contains(FindingKind.SESSION_LOST)
        .doesNotContain(FindingKind.LOST);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
