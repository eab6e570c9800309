package io.onelog.session.server.source;

import io.onelog.replication.ReadListener;
import io.onelog.replication.Replica;
import io.onelog.storage.Entry;
import io.onelog.storage.IoClass;
import io.onelog.stream.server.retained.LoggedReplacements;
import io.onelog.stream.server.retained.Replacement;
import java.util.function.LongConsumer;

/** Visits the {@link Replacement}s in one read of the log. */
final class ReplacementSearch implements ReadListener {
  interface Visitor {
    /**
     * Returns false to end the search before {@code replacement}, which is in the borrowed {@code
     * entry}.
     */
    boolean visitReplacement(Replacement replacement, Entry entry);
  }

  private final long fromOffset;
  private final Visitor visitor;
  private final LongConsumer onCompleted;
  private final Runnable onFailed;
  private long stopOffset = Long.MAX_VALUE;

  /** {@code onCompleted} gets the offset of the first record that the search has not covered. */
  ReplacementSearch(long fromOffset, Visitor visitor, LongConsumer onCompleted, Runnable onFailed) {
    this.fromOffset = fromOffset;
    this.visitor = visitor;
    this.onCompleted = onCompleted;
    this.onFailed = onFailed;
  }

  void startSearch(Replica replica, int maxBytes) {
    long nextOffset = replica.readCachedRecords(fromOffset, maxBytes, this);
    if (nextOffset == Replica.CACHE_MISS) {
      replica.readRecords(fromOffset, maxBytes, IoClass.HISTORICAL, this);
    } else {
      onReadCompleted(nextOffset);
    }
  }

  @Override
  public boolean visitEntry(Entry entry) {
    for (Replacement replacement : LoggedReplacements.readReplacements(entry.sliceState())) {
      if (replacement.offset() >= fromOffset && !visitor.visitReplacement(replacement, entry)) {
        stopOffset = replacement.offset();
        return false;
      }
    }
    return true;
  }

  @Override
  public void onReadCompleted(long nextOffset) {
    onCompleted.accept(stopOffset == Long.MAX_VALUE ? nextOffset : stopOffset);
  }

  @Override
  public void onReadFailed() {
    onFailed.run();
  }
}
