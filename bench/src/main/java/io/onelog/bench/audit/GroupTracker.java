package io.onelog.bench.audit;

import io.onelog.bench.audit.Ledgers.GroupLedger;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.Hashing;
import io.onelog.bench.workload.PayloadCodec;
import io.onelog.bench.workload.RunPlan;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Audits the records that the members of one consumer group read. Members synchronize on the
 * tracker around every use.
 *
 * <p>Each offset is audited once per group. A member that resumes from the committed offset after a
 * rebalance reads offsets again, which is legitimate; a duplicate is the same message at a second
 * offset.
 */
public final class GroupTracker {
  private static final long NO_OFFSET = -1;

  private final int group;
  private final String scope;
  private final Findings findings;
  private final PayloadCodec codec;
  private final byte[] keyPrefix;
  private final SequenceTracker sequences;
  private long[] startOffsets;
  private long[] nextOffsets;
  private long[] committedOffsets;
  private long[] digests;

  /** Creates a tracker for a group that begins at {@code startOffsets}, indexed by partition. */
  public GroupTracker(RunPlan plan, int group, long[] startOffsets, Findings findings) {
    this.group = group;
    this.scope = Findings.getGroupScope(group);
    this.findings = findings;
    this.codec = plan.createReadingCodec();
    this.keyPrefix = plan.getDeviceIdPrefix().getBytes(StandardCharsets.US_ASCII);
    this.sequences =
        new SequenceTracker(scope, new DeviceRange(0, plan.workload().deviceCount()), findings);
    this.startOffsets = startOffsets.clone();
    this.nextOffsets = startOffsets.clone();
    this.committedOffsets = new long[startOffsets.length];
    this.digests = new long[startOffsets.length];
    Arrays.fill(committedOffsets, NO_OFFSET);
  }

  /** Returns false for a partition that was added during the run, until {@link #addPartition}. */
  public boolean hasPartition(int partition) {
    return partition < startOffsets.length && startOffsets[partition] != NO_OFFSET;
  }

  /** Starts the audit of an added {@code partition}, unless another member has done so. */
  public void addPartition(int partition, long startOffset) {
    if (!hasPartition(partition)) {
      startOffsets = extendOffsets(startOffsets, partition);
      nextOffsets = extendOffsets(nextOffsets, partition);
      committedOffsets = extendOffsets(committedOffsets, partition);
      digests = Arrays.copyOf(digests, startOffsets.length);
      startOffsets[partition] = startOffset;
      nextOffsets[partition] = startOffset;
    }
  }

  private static long[] extendOffsets(long[] offsets, int partition) {
    long[] extended = Arrays.copyOf(offsets, Math.max(offsets.length, partition + 1));
    Arrays.fill(extended, offsets.length, extended.length, NO_OFFSET);
    return extended;
  }

  /** Records that the broker acknowledged a commit of {@code offset}. */
  public void recordCommit(int partition, long offset) {
    committedOffsets[partition] = Math.max(committedOffsets[partition], offset);
  }

  /**
   * Checks the committed offset that a member fetched for a newly assigned partition.
   *
   * @param fetchedOffset -1 if the broker reported no committed offset
   * @return the offset at which the member resumes
   */
  public long resumePartition(int partition, long fetchedOffset) {
    if (fetchedOffset < committedOffsets[partition]) {
      findings.add(
          scope,
          FindingKind.OFFSET_RESET,
          1,
          "partition=%d resumed at offset=%d after a commit of offset=%d"
              .formatted(partition, fetchedOffset, committedOffsets[partition]));
    }
    return fetchedOffset == NO_OFFSET ? startOffsets[partition] : fetchedOffset;
  }

  /**
   * Audits one record.
   *
   * @param memberPosition the offset that the reading member expected next in this partition
   * @return whether the record is the first occurrence of a reading of this run
   */
  public boolean recordRead(ConsumerRecord<byte[], byte[]> record, long memberPosition) {
    int partition = record.partition();
    long offset = record.offset();
    if (offset < memberPosition) {
      findings.add(
          scope, FindingKind.OFFSET_RESET, 1, describe(record) + " expected=" + memberPosition);
    }
    long nextOffset = nextOffsets[partition];
    if (offset < nextOffset) {
      return false;
    }
    if (offset > nextOffset) {
      findings.add(
          scope,
          FindingKind.OFFSET_GAP,
          offset - nextOffset,
          describe(record) + " expected=" + nextOffset);
    }
    nextOffsets[partition] = offset + 1;
    return recordContent(record);
  }

  /** Returns whether every partition was read up to its element of {@code endOffsets}. */
  public boolean hasReached(long[] endOffsets) {
    for (int partition = 0; partition < endOffsets.length; partition++) {
      if (!hasPartition(partition) || nextOffsets[partition] < endOffsets[partition]) {
        return false;
      }
    }
    return true;
  }

  public GroupLedger createLedger() {
    return new GroupLedger(group, sequences.createLedger(), nextOffsets.clone(), digests.clone());
  }

  private boolean recordContent(ConsumerRecord<byte[], byte[]> record) {
    byte[] payload = record.value();
    long keyDevice = parseDevice(record.key());
    boolean validPayload = payload != null && codec.isValid(payload);
    if (!validPayload && keyDevice < 0) {
      return false; // Written by another client or run.
    }
    if (!validPayload || keyDevice != codec.getDevice(payload)) {
      String cause = validPayload ? " has a wrong key" : " has a wrong size or checksum";
      findings.add(scope, FindingKind.CORRUPTED, 1, describe(record) + cause);
      return false;
    }
    int sequence = codec.getSequence(payload);
    if (!sequences.recordMessage((int) keyDevice, sequence)) {
      return false;
    }
    long digest = Hashing.mixBits(digests[record.partition()] + record.offset());
    digest = Hashing.mixBits(digest + record.timestamp());
    digests[record.partition()] = Hashing.mixBits(digest + (keyDevice << Integer.SIZE) + sequence);
    return true;
  }

  /** Returns the device index in {@code key}, or -1 if it is no device id of this run. */
  private long parseDevice(byte @Nullable [] key) {
    int prefixLength = keyPrefix.length;
    if (key == null
        || key.length <= prefixLength
        || !Arrays.equals(key, 0, prefixLength, keyPrefix, 0, prefixLength)) {
      return -1;
    }
    long device = 0;
    for (int index = prefixLength; index < key.length; index++) {
      int digit = Character.digit(key[index], 10);
      if (digit < 0) {
        return -1;
      }
      device = device * 10 + digit;
    }
    return device;
  }

  private static String describe(ConsumerRecord<byte[], byte[]> record) {
    return "partition=" + record.partition() + " offset=" + record.offset();
  }
}
