package io.onelog.bench.audit;

import io.onelog.bench.audit.AuditResult.Reader;
import io.onelog.bench.audit.AuditResult.Totals;
import io.onelog.bench.audit.Ledgers.Gap;
import io.onelog.bench.audit.Ledgers.GroupLedger;
import io.onelog.bench.audit.Ledgers.OutcomeLedger;
import io.onelog.bench.audit.Ledgers.ReceiveLedger;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Schedule;
import io.onelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Compares what was sent with what each reader received. */
public final class Auditor {
  private final Workload workload;
  private final Findings findings;
  private final BitSet unauditedDevices = new BitSet();
  private final BitSet offlineDevices = new BitSet();
  private final SendLedger readingsSent;
  private final SendLedger commandsSent;

  /** A flow's sender ledger, with the deviations that its delivery guarantee allows per device. */
  private record Flow(
      SendLedger sent,
      IntUnaryOperator duplicateLimit,
      IntPredicate allowsLoss,
      Map<Integer, BitSet> refusedSequences) {
    Flow(SendLedger sent, IntUnaryOperator duplicateLimit, IntPredicate allowsLoss) {
      this(sent, duplicateLimit, allowsLoss, new HashMap<>());
      for (Gap refusal : sent.refusals()) {
        refusedSequences
            .computeIfAbsent(refusal.device(), _ -> new BitSet())
            .set(refusal.start(), refusal.end());
      }
    }

    /** Returns one more than the highest acknowledged sequence of {@code device}. */
    int getAcknowledgedEnd(int device) {
      BitSet refused = getRefusedSequences(device);
      int end = sent.acknowledgedCounts()[device];
      for (int next = refused.nextSetBit(0);
          next >= 0 && next < end;
          next = refused.nextSetBit(next + 1)) {
        end++;
      }
      return end;
    }

    BitSet getRefusedSequences(int device) {
      return refusedSequences.getOrDefault(device, new BitSet());
    }
  }

  private Auditor(Workload workload, Ledgers ledgers, Findings findings) {
    this.workload = workload;
    this.findings = findings;
    this.readingsSent = mergeLedgers(ledgers.readingsSent());
    this.commandsSent = mergeLedgers(ledgers.commandsSent());
    ledgers.offlineDevices().forEach(offlineDevices::set);
  }

  /**
   * Completes the audit of a run.
   *
   * @param endOffsets per partition, the end of the readings topic after the last acknowledgment
   * @param lostDevices the devices of lost workers, which have no ledger and are not checked
   * @param findings the faults found during the run; receives the remaining ones
   */
  public static AuditResult audit(
      RunPlan plan,
      Ledgers ledgers,
      long[] endOffsets,
      List<DeviceRange> lostDevices,
      Findings findings) {
    Auditor auditor = new Auditor(plan.workload(), ledgers, findings);
    lostDevices.forEach(range -> auditor.unauditedDevices.set(range.start(), range.end()));
    return auditor.checkRun(plan, ledgers, endOffsets);
  }

  private AuditResult checkRun(RunPlan plan, Ledgers ledgers, long[] endOffsets) {
    Flow readings = new Flow(readingsSent, this::getReadingDuplicateLimit, this::allowsReadingLoss);
    List<GroupLedger> groups =
        ledgers.groups().stream().sorted(Comparator.comparingInt(GroupLedger::group)).toList();
    List<Reader> readers = new ArrayList<>();
    for (GroupLedger group : groups) {
      String scope = Findings.getGroupScope(group.group());
      readers.add(checkReader(scope, readings, List.of(group.readings())));
      checkPartitions(scope, group, groups.getFirst(), endOffsets);
    }
    if (workload.mqttSubscriber()) {
      readers.add(checkReader(Findings.SUBSCRIBER, readings, ledgers.subscriberReadings()));
    }
    Schedule commandSchedule = plan.createCommandSchedule();
    if (workload.commandRate() > 0) {
      // The devices have checked each omitted command against its deadline.
      Flow commands =
          new Flow(
              commandsSent, this::getCommandDuplicateLimit, _ -> workload.hasExpiringCommands());
      readers.add(checkReader(Findings.COMMANDS, commands, ledgers.commandsReceived()));
    }
    if (!ledgers.outcomesRead().isEmpty()) {
      readers.add(checkOutcomes(ledgers.outcomesRead().getFirst(), ledgers.commandsReceived()));
    }
    Totals readingTotals =
        checkSender(Findings.READINGS, plan.createReadingSchedule(), readingsSent);
    Totals commandTotals = checkSender(Findings.COMMANDS, commandSchedule, commandsSent);
    long expiredCount =
        workload.hasExpiringCommands()
            ? countExpiredCommands(commandSchedule, ledgers.commandsReceived())
            : 0;
    return new AuditResult(readingTotals, commandTotals, expiredCount, readers, findings.toList());
  }

  /** Checks that each command has one outcome, which agrees with what its device has received. */
  private Reader checkOutcomes(OutcomeLedger outcomes, List<ReceiveLedger> received) {
    long readCount = 0;
    for (ReceiveLedger ledger : received) {
      int[] receivedCounts = ledger.nextSequences().clone();
      for (Gap gap : ledger.gaps()) {
        receivedCounts[gap.device() - ledger.devices().start()] -= gap.end() - gap.start();
      }
      for (int index = 0; index < receivedCounts.length; index++) {
        int device = ledger.devices().start() + index;
        int count = outcomes.countOutcomes(device);
        int sentCount = commandsSent.sentCounts()[device];
        readCount += count;
        reportOutcomes(
            FindingKind.DUPLICATED, outcomes, device, receivedCounts[index], count - sentCount);
        if (!offlineDevices.get(device)) {
          reportOutcomes(
              FindingKind.LOST,
              outcomes,
              device,
              receivedCounts[index],
              commandsSent.acknowledgedCounts()[device] - count);
        }
        int falseDeliveryCount = outcomes.deliveredCounts()[device] - receivedCounts[index];
        int expiredCount = outcomes.expiredCounts()[device];
        int falseExpiryCount =
            Math.min(expiredCount, receivedCounts[index] + expiredCount - sentCount);
        reportOutcomes(
            FindingKind.WRONG_OUTCOME,
            outcomes,
            device,
            receivedCounts[index],
            Math.max(falseDeliveryCount, falseExpiryCount));
      }
    }
    return new Reader(Findings.OUTCOMES, readCount, 0);
  }

  /** Reports {@code faultCount} faults if it is positive. */
  private void reportOutcomes(
      FindingKind fault, OutcomeLedger outcomes, int device, int receivedCount, int faultCount) {
    if (faultCount > 0 && !unauditedDevices.get(device)) {
      String example =
          "%s sent=%d received=%d delivered=%d expired=%d unconfirmed=%d"
              .formatted(
                  describeDevice(device),
                  commandsSent.sentCounts()[device],
                  receivedCount,
                  outcomes.deliveredCounts()[device],
                  outcomes.expiredCounts()[device],
                  outcomes.unconfirmedCounts()[device]);
      findings.add(Findings.OUTCOMES, fault, faultCount, example);
    }
  }

  private long countExpiredCommands(Schedule schedule, List<ReceiveLedger> received) {
    long count = 0;
    for (ReceiveLedger ledger : received) {
      for (Gap gap : ledger.gaps()) {
        count += countMeasuredMessages(schedule, gap.device(), gap.start(), gap.end());
      }
      for (int index = 0; index < ledger.devices().getSize(); index++) {
        int device = ledger.devices().start() + index;
        count +=
            countMeasuredMessages(
                schedule,
                device,
                ledger.nextSequences()[index],
                commandsSent.acknowledgedCounts()[device]);
      }
    }
    return count;
  }

  /** Counts the sequences from {@code start} to {@code end} that are due after the warm-up. */
  private int countMeasuredMessages(Schedule schedule, int device, int start, int end) {
    int first = start;
    while (first < end && schedule.getDueNanos(device, first) < workload.getWarmupNanos()) {
      first++;
    }
    return Math.max(0, end - first);
  }

  /** Each QoS 1 retransmission may add one copy; nothing else may. */
  private int getReadingDuplicateLimit(int device) {
    return workload.getQos(device) == 1 ? readingsSent.retransmissionCounts()[device] : 0;
  }

  private boolean allowsReadingLoss(int device) {
    return workload.getQos(device) == 0 && readingsSent.disconnectCounts()[device] > 0;
  }

  /** A device cannot know which of its PUBACK packets were lost together with a connection. */
  private int getCommandDuplicateLimit(int device) {
    boolean allowed = workload.getQos(device) < 2 && readingsSent.disconnectCounts()[device] > 0;
    return allowed ? Integer.MAX_VALUE : 0;
  }

  private Totals checkSender(String scope, Schedule schedule, SendLedger sent) {
    long scheduledTotal = 0;
    long acknowledgedTotal = 0;
    for (int device = 0; device < workload.deviceCount(); device++) {
      int scheduled = schedule.getMessageCount(device);
      int acknowledged = sent.acknowledgedCounts()[device];
      reportRange(scope, FindingKind.UNACKNOWLEDGED, device, acknowledged, scheduled);
      scheduledTotal += scheduled;
      acknowledgedTotal += acknowledged;
    }
    return new Totals(scheduledTotal, acknowledgedTotal);
  }

  private Reader checkReader(String scope, Flow flow, List<ReceiveLedger> ledgers) {
    long readCount = 0;
    long allowedDuplicateCount = 0;
    // The subscriber is owed nothing after its session has ended, which is a finding of its own.
    boolean hasEndedEarly =
        scope.equals(Findings.SUBSCRIBER) && findings.hasFinding(scope, FindingKind.SESSION_LOST);
    for (ReceiveLedger ledger : ledgers) {
      for (int index = 0; index < ledger.devices().getSize(); index++) {
        int device = ledger.devices().start() + index;
        int next = ledger.nextSequences()[index];
        readCount += next;
        reportRange(scope, FindingKind.CORRUPTED, device, flow.sent().sentCounts()[device], next);
        if (scope.equals(Findings.COMMANDS)
            && offlineDevices.get(device)
            && !workload.hasExpiringCommands()) {
          reportRange(
              scope, FindingKind.UNDELIVERED, device, next, flow.getAcknowledgedEnd(device));
        } else if (!hasEndedEarly && !flow.allowsLoss().test(device)) {
          reportUnread(scope, flow, device, next, flow.getAcknowledgedEnd(device), false);
        }
        allowedDuplicateCount +=
            checkDuplicates(scope, flow, device, ledger.duplicateCounts()[index]);
      }
      for (Gap gap : ledger.gaps()) {
        readCount -= gap.end() - gap.start();
        checkGap(scope, flow, gap);
      }
    }
    return new Reader(scope, readCount, allowedDuplicateCount);
  }

  /** Reports the excess among {@code count} duplicates and returns the number allowed. */
  private int checkDuplicates(String scope, Flow flow, int device, int count) {
    int allowed = Math.min(count, flow.duplicateLimit().applyAsInt(device));
    if (count > allowed && !unauditedDevices.get(device)) {
      String example = describeDevice(device) + " duplicates=" + count + " allowed=" + allowed;
      findings.add(scope, FindingKind.DUPLICATED, count - allowed, example);
    }
    return allowed;
  }

  private void checkGap(String scope, Flow flow, Gap gap) {
    int device = gap.device();
    if (!flow.allowsLoss().test(device)) {
      int boundary = Math.clamp(flow.getAcknowledgedEnd(device), gap.start(), gap.end());
      reportUnread(scope, flow, device, gap.start(), boundary, true);
      reportRange(scope, FindingKind.SKIPPED, device, boundary, gap.end());
    }
  }

  /** Reports a range as lost, except its refused sequences, which are skipped if {@code isGap}. */
  private void reportUnread(
      String scope, Flow flow, int device, int start, int end, boolean isGap) {
    BitSet refused = flow.getRefusedSequences(device);
    int rangeStart = start;
    while (rangeStart < end) {
      boolean isRefused = refused.get(rangeStart);
      int boundary = isRefused ? refused.nextClearBit(rangeStart) : refused.nextSetBit(rangeStart);
      int rangeEnd = boundary < 0 ? end : Math.min(boundary, end);
      if (!isRefused || isGap) {
        FindingKind kind = isRefused ? FindingKind.SKIPPED : FindingKind.LOST;
        reportRange(scope, kind, device, rangeStart, rangeEnd);
      }
      rangeStart = rangeEnd;
    }
  }

  private void checkPartitions(
      String scope, GroupLedger group, GroupLedger reference, long[] endOffsets) {
    for (int partition = 0; partition < endOffsets.length; partition++) {
      long nextOffset = group.getNextOffset(partition);
      long endOffset = endOffsets[partition];
      if (nextOffset < endOffset) {
        String example =
            "partition=%d stopped at offset=%d before endOffset=%d"
                .formatted(partition, nextOffset, endOffset);
        findings.add(scope, FindingKind.OFFSET_GAP, endOffset - nextOffset, example);
      } else if (reference.getNextOffset(partition) >= endOffset
          && group.digests()[partition] != reference.digests()[partition]) {
        String example = "partition=" + partition + " differs from group " + reference.group();
        findings.add(scope, FindingKind.GROUP_DISAGREEMENT, 1, example);
      }
    }
  }

  /** Reports the sequences from {@code start} to {@code end}, exclusive, if there are any. */
  private void reportRange(String scope, FindingKind fault, int device, int start, int end) {
    if (start < end && !unauditedDevices.get(device)) {
      String example = describeDevice(device) + " sequences=" + start + ".." + (end - 1);
      findings.add(scope, fault, end - start, example);
    }
  }

  private String describeDevice(int device) {
    if (!workload.hasDevices()) {
      return "key=" + device;
    }
    int disconnectCount = readingsSent.disconnectCounts()[device];
    return "device="
        + device
        + " qos="
        + workload.getQos(device)
        + " disconnects="
        + disconnectCount;
  }

  private SendLedger mergeLedgers(List<SendLedger> parts) {
    SendLedger merged = SendLedger.createEmpty(new DeviceRange(0, workload.deviceCount()));
    for (SendLedger part : parts) {
      int start = part.devices().start();
      int size = part.devices().getSize();
      System.arraycopy(part.sentCounts(), 0, merged.sentCounts(), start, size);
      System.arraycopy(part.acknowledgedCounts(), 0, merged.acknowledgedCounts(), start, size);
      System.arraycopy(part.retransmissionCounts(), 0, merged.retransmissionCounts(), start, size);
      System.arraycopy(part.disconnectCounts(), 0, merged.disconnectCounts(), start, size);
      merged.refusals().addAll(part.refusals());
    }
    return merged;
  }
}
