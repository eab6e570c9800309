package io.onelog.bench.audit;

import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.WorkloadKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * A run of two devices whose readings share one partition, in which everything was acknowledged.
 * Tests alter the log, the commands or the senders' ledgers, and then audit the run.
 */
final class RecordedRun {
  static final int MESSAGES_PER_DEVICE = 5;
  static final int MESSAGE_COUNT = 2 * MESSAGES_PER_DEVICE;
  private static final DeviceRange DEVICES = new DeviceRange(0, 2);

  record Message(int device, int sequence) {}

  final RunPlan plan;
  final Findings findings = new Findings();
  final SendLedger readingsSent = createCompleteLedger();
  final List<Message> log = createMessages();
  final List<Message> commands = createMessages();
  final List<Ledgers.OutcomeLedger> outcomes = new ArrayList<>();
  final List<Integer> offlineDevices = new ArrayList<>();

  /** Creates a run whose devices use {@code qos}. */
  RecordedRun(int qos) {
    this(qos, 0);
  }

  RecordedRun(int qos, int commandExpirySeconds) {
    plan =
        TestPlans.createPlan(
            WorkloadKind.FLEET,
            "--devices=2 --rate=10 --warmup=0 --duration=1 --qos0-percent=%d --qos2-percent=%d --command-rate=1 --command-expiry=%d"
                .formatted(qos == 0 ? 100 : 0, qos == 2 ? 100 : 0, commandExpirySeconds));
  }

  /** Returns the messages of both devices, alternating, so that message 2n is n of device 0. */
  static List<Message> createMessages() {
    List<Message> messages = new ArrayList<>();
    for (int index = 0; index < MESSAGE_COUNT; index++) {
      messages.add(new Message(index % 2, index / 2));
    }
    return messages;
  }

  List<ConsumerRecord<byte[], byte[]>> createRecords() {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (Message message : log) {
      records.add(TestPlans.createReading(plan, records.size(), message.device, message.sequence));
    }
    return records;
  }

  /** Returns the tracker of a group with one member that read {@code records}. */
  GroupTracker consume(int group, List<ConsumerRecord<byte[], byte[]>> records) {
    GroupTracker tracker = new GroupTracker(plan, group, new long[1], findings);
    long position = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      tracker.recordRead(record, position);
      position = record.offset() + 1;
    }
    return tracker;
  }

  /** Audits the run with one group that read the whole log. */
  AuditResult audit() {
    return audit(consume(0, createRecords()));
  }

  AuditResult audit(GroupTracker... groups) {
    Ledgers ledgers = Ledgers.createEmpty();
    ledgers.readingsSent().add(readingsSent);
    ledgers.outcomesRead().addAll(outcomes);
    ledgers.offlineDevices().addAll(offlineDevices);
    Arrays.stream(groups).forEach(group -> ledgers.groups().add(group.createLedger()));
    SequenceTracker tracker = new SequenceTracker(Findings.COMMANDS, DEVICES, findings);
    commands.forEach(command -> tracker.recordMessage(command.device, command.sequence));
    ledgers.commandsSent().add(createCompleteLedger());
    ledgers.commandsReceived().add(tracker.createLedger());
    return Auditor.audit(plan, ledgers, new long[] {log.size()}, List.of(), findings);
  }

  private static SendLedger createCompleteLedger() {
    SendLedger ledger = SendLedger.createEmpty(DEVICES);
    Arrays.fill(ledger.sentCounts(), MESSAGES_PER_DEVICE);
    Arrays.fill(ledger.acknowledgedCounts(), MESSAGES_PER_DEVICE);
    return ledger;
  }
}
