package io.onelog.replication.log;

import io.onelog.replication.EntrySpan;
import io.onelog.replication.context.ReplicationContext;
import io.onelog.storage.IoClass;
import io.onelog.storage.ReadCallback;
import io.onelog.storage.ShardLog;
import java.nio.ByteBuffer;

/**
 * Keeps a replica's unreadable spans current. It periodically reads and repairs the start of each
 * span, which finds a copy that has returned, and the entries on both sides, which finds the span's
 * full extent.
 */
final class UnreadableSpanProber implements ReadCallback {
  private final ReplicationContext context;
  private final ShardLog log;
  private final LogRepairer repairer;
  private final EntrySpanSet spans;
  private long probedIndex;
  private long roundEndNanos;
  private boolean isProbing;
  private boolean isClosed;

  UnreadableSpanProber(
      ReplicationContext context, ShardLog log, LogRepairer repairer, EntrySpanSet spans) {
    this.context = context;
    this.log = log;
    this.repairer = repairer;
    this.spans = spans;
  }

  void onTick() {
    if (!spans.isEmpty() && !isProbing && context.isResponseOverdue(roundEndNanos)) {
      isProbing = true;
      probeFrom(0);
    }
  }

  void close() {
    isClosed = true;
  }

  @Override
  public void onEntries(ByteBuffer entries) {
    EntryCursor cursor = new EntryCursor(entries);
    while (cursor.hasNext()) {
      cursor.advance();
    }
    spans.removeSpan(probedIndex, cursor.getEntry().getIndex());
    probeFrom(cursor.getEntry().getIndex() + 1);
  }

  @Override
  public void onNotFound() {
    endRound();
  }

  @Override
  public void onDamaged(long firstIndex, long lastIndex) {
    if (isClosed) {
      return;
    }
    EntrySpan known = spans.findOverlappingSpan(firstIndex - 1, firstIndex);
    long nextIndex = known == null ? firstIndex - 1 : Math.max(lastIndex, known.lastIndex()) + 1;
    repairer.repairEntries(
        firstIndex,
        lastIndex,
        outcome -> {
          switch (outcome) {
            case REPAIRED -> probeFrom(probedIndex);
            case NO_COPY -> probeFrom(nextIndex);
            case UNAVAILABLE -> endRound();
          }
        });
  }

  private void endRound() {
    isProbing = false;
    roundEndNanos = context.getTickNanos();
  }

  private void probeFrom(long minIndex) {
    spans.removeSpan(0, log.getFirstIndex() - 1);
    spans.removeSpan(log.getCommitIndex() + 1, Long.MAX_VALUE - 1);
    EntrySpan span = spans.findNextSpan(minIndex - 1);
    if (isClosed || span == null || minIndex > log.getCommitIndex()) {
      endRound();
      return;
    }
    probedIndex = Math.max(Math.max(minIndex, log.getFirstIndex()), span.firstIndex() - 1);
    // A read error is reported for the whole read, so a neighbor is read alone.
    boolean isNeighbor = probedIndex < span.firstIndex() || probedIndex > span.lastIndex();
    log.readByIndex(
        probedIndex, isNeighbor ? 1 : context.getLimits().chunkBytes(), IoClass.HISTORICAL, this);
  }
}
