package io.onelog.session.server.source;

import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Selection;
import io.onelog.session.server.protocol.StartPosition;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers one {@link Selection#ofRecordsBefore} read, with null if it must be repeated. */
final class StartOffsetSearch implements ReadListener {
  private final Replica replica;
  private final long fromOffset;
  private final StartPosition position;
  private final Consumer<@Nullable MessagePage> callback;
  private long stopOffset = Long.MAX_VALUE;

  StartOffsetSearch(
      Replica replica,
      long fromOffset,
      StartPosition position,
      Consumer<@Nullable MessagePage> callback) {
    this.replica = replica;
    this.fromOffset = fromOffset;
    this.position = position;
    this.callback = callback;
  }

  /** Only a confirmed leader knows that no earlier record follows its commit offset. */
  void startSearch(int maxBytes) {
    if (!replica.isLeader()) {
      onReadFailed();
      return;
    }
    replica.confirmLeadership(
        isConfirmed -> {
          if (isConfirmed) {
            readEntries(maxBytes);
          } else {
            onReadFailed();
          }
        });
  }

  @Override
  public boolean visitEntry(Entry entry) {
    if (position.isAfterEntry(entry.getEpoch(), entry.getBaseOffset())) {
      return true;
    }
    stopOffset = Math.max(fromOffset, entry.getBaseOffset());
    return false;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    callback.accept(
        new MessagePage(
            replica.getShardId().index(), fromOffset, Math.min(nextOffset, stopOffset), List.of()));
  }

  @Override
  public void onReadFailed() {
    callback.accept(null);
  }

  private void readEntries(int maxBytes) {
    long offset = Math.max(fromOffset, replica.getLogStartOffset());
    long nextOffset =
        offset >= replica.getCommitOffset()
            ? offset
            : replica.readCachedRecords(offset, maxBytes, this);
    if (nextOffset == Replica.CACHE_MISS) {
      replica.readRecords(offset, maxBytes, IoClass.HISTORICAL, this);
    } else {
      onReadCompleted(nextOffset);
    }
  }
}
