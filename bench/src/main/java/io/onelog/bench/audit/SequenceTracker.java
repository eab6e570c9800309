package io.onelog.bench.audit;

import io.onelog.bench.audit.Ledgers.Gap;
import io.onelog.bench.audit.Ledgers.ReceiveLedger;
import io.onelog.bench.workload.DeviceRange;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * Follows the sequence numbers that one reader receives from a range of devices.
 *
 * <p>A correct stream needs two integers per device. Gaps are stored to distinguish a late message
 * from a duplicate. Beyond {@link #MAX_GAPS} of them, further gaps are reported as skipped at once:
 * the classification becomes approximate, but no fault goes unreported.
 */
public final class SequenceTracker {
  static final int MAX_GAPS = 100_000;

  private final String scope;
  private final DeviceRange devices;
  private final Findings findings;
  private final int[] nextSequences;
  private final int[] duplicateCounts;
  private final NavigableSet<Gap> gaps =
      new TreeSet<>(Comparator.comparingInt(Gap::device).thenComparingInt(Gap::start));

  /** Creates a tracker that reports reordering to {@code findings} under {@code scope}. */
  public SequenceTracker(String scope, DeviceRange devices, Findings findings) {
    this.scope = scope;
    this.devices = devices;
    this.findings = findings;
    this.nextSequences = new int[devices.getSize()];
    this.duplicateCounts = new int[devices.getSize()];
  }

  /** Records one message and returns whether this is its first occurrence. */
  public boolean recordMessage(int device, int sequence) {
    int index = device - devices.start();
    int expected = nextSequences[index];
    if (sequence >= expected) {
      addGap(device, expected, sequence);
      nextSequences[index] = sequence + 1;
      return true;
    }
    Gap gap = gaps.floor(new Gap(device, sequence, sequence));
    if (gap == null || gap.device() != device || sequence >= gap.end()) {
      duplicateCounts[index]++;
      return false;
    }
    gaps.remove(gap);
    addGap(device, gap.start(), sequence);
    addGap(device, sequence + 1, gap.end());
    findings.add(
        scope,
        FindingKind.REORDERED,
        1,
        "device=" + device + " sequence=" + sequence + " followed sequence=" + (expected - 1));
    return true;
  }

  /** Returns one more than the highest sequence that {@code device} has received. */
  public int getNextSequence(int device) {
    return nextSequences[device - devices.start()];
  }

  public ReceiveLedger createLedger() {
    return new ReceiveLedger(
        devices, nextSequences.clone(), duplicateCounts.clone(), List.copyOf(gaps));
  }

  private void addGap(int device, int start, int end) {
    if (start == end) {
      return;
    }
    Gap gap = new Gap(device, start, end);
    if (gaps.size() < MAX_GAPS) {
      gaps.add(gap);
    } else {
      findings.add(scope, FindingKind.SKIPPED, end - start, gap.toString());
    }
  }
}
