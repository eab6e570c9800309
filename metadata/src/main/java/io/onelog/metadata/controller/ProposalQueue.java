package io.onelog.metadata.controller;

import io.onelog.core.Environment;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.state.CommandLane;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Packs one term's records into log entries. Group commands wait in their own buffer, which is
 * appended at a limited rate, so they do not pile up ahead of a leader change.
 */
final class ProposalQueue {
  private static final RecordCodec<ControllerRecord> RECORD_CODEC =
      RecordCodec.of(ControllerRecord.class);

  /** Leaves room in an entry for one more record of the largest size. */
  private static final int FLUSH_THRESHOLD_BYTES = ConsensusLog.MAX_ENTRY_BYTES / 4;

  private final EventLoop loop;
  private final VersionGate versionGate;
  private final ConsensusLog log;
  private final long retryIntervalNanos;
  private final long groupProtectionAgeMs;
  private final long runningTimeOriginMs;
  private final long activityTimeOriginMs;
  private final long activityLeadMs;
  private final RecordBuffer urgentRecords;
  private final RecordBuffer groupRecords;
  private final Map<ControllerRecord, Long> proposalTimesNanos = new HashMap<>();
  private boolean isClosed;

  /** {@code runningTimeMs} and {@code activityTimeMs} are the values at the start of the term. */
  ProposalQueue(
      Environment environment,
      MetadataConfig config,
      ConsensusLog log,
      long runningTimeMs,
      long activityTimeMs) {
    this.loop = environment.loop();
    this.versionGate = environment.getVersionGate();
    this.log = log;
    this.groupProtectionAgeMs = config.groupProtectionAge().toMillis();
    this.retryIntervalNanos = config.retryInterval().toNanos();
    this.runningTimeOriginMs = loop.getClock().getAgreedUptimeMillis() - runningTimeMs;
    this.activityTimeOriginMs = loop.getClock().getMonotonicMillis() - activityTimeMs;
    this.activityLeadMs = activityTimeMs - runningTimeMs;
    this.urgentRecords = new RecordBuffer(Duration.ZERO);
    this.groupRecords = new RecordBuffer(config.groupCommitInterval());
  }

  void proposeBatch(CommandBatch batch) {
    (batch.lane() == CommandLane.GROUP ? groupRecords : urgentRecords).add(batch);
  }

  /** Proposes {@code record}, unless an equal one is in flight and not yet due for a retry. */
  void proposeOnce(ControllerRecord record) {
    if (proposalTimesNanos.putIfAbsent(record, loop.getMonotonicNanos()) == null) {
      urgentRecords.add(record);
    }
  }

  void onCommitted(ControllerEntry entry) {
    entry.records().stream()
        .filter(record -> !(record instanceof CommandBatch))
        .forEach(proposalTimesNanos::remove);
  }

  /** Lets {@link #proposeOnce} repeat the records that have been in flight for too long. */
  void expireProposals() {
    long nowNanos = loop.getMonotonicNanos();
    proposalTimesNanos.values().removeIf(timeNanos -> nowNanos - timeNanos >= retryIntervalNanos);
  }

  /** Discards what has not been appended. */
  void close() {
    isClosed = true;
  }

  private final class RecordBuffer {
    private final CoalescingTimer flushTimer;
    private final List<ControllerRecord> records = new ArrayList<>();
    private int sizeBytes;

    RecordBuffer(Duration minInterval) {
      flushTimer = new CoalescingTimer(loop, minInterval, this::flush);
    }

    void add(ControllerRecord record) {
      records.add(record);
      sizeBytes += RECORD_CODEC.measureBytes(record, versionGate.getActiveVersion());
      if (sizeBytes >= FLUSH_THRESHOLD_BYTES) {
        flush();
      } else {
        flushTimer.request();
      }
    }

    private void flush() {
      if (!isClosed && !records.isEmpty()) {
        long runningTimeMs = loop.getClock().getAgreedUptimeMillis() - runningTimeOriginMs;
        // The running time is a lower bound, in case this node's monotonic clock is slow.
        long activityTimeMs =
            Math.max(
                loop.getClock().getMonotonicMillis() - activityTimeOriginMs,
                runningTimeMs + activityLeadMs);
        log.append(
            ControllerEntry.CODEC.encode(
                new ControllerEntry(runningTimeMs, records, groupProtectionAgeMs, activityTimeMs),
                versionGate.getActiveVersion()));
      }
      records.clear();
      sizeBytes = 0;
    }
  }
}
