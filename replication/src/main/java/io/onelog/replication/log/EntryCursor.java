package io.onelog.replication.log;

import io.onelog.storage.Entry;
import java.nio.ByteBuffer;

/** Iterates over entries that lie back to back in a buffer, whose position it does not change. */
public final class EntryCursor {
  private final ByteBuffer entries;
  private final Entry entry = new Entry();
  private int nextPosition;

  public EntryCursor(ByteBuffer entries) {
    this.entries = entries;
    this.nextPosition = entries.position();
  }

  /** Returns whether {@code entries} holds only whole entries, numbered from {@code firstIndex}. */
  public static boolean isValidSequence(ByteBuffer entries, long firstIndex) {
    EntryCursor cursor = new EntryCursor(entries);
    for (long index = firstIndex; cursor.nextPosition < entries.limit(); index++) {
      if (!Entry.isValid(entries, cursor.nextPosition)
          || !cursor.advance()
          || cursor.entry.getIndex() != index) {
        return false;
      }
    }
    return true;
  }

  /** Moves to the next entry, or returns false and stays on the last one. */
  public boolean advance() {
    if (nextPosition >= entries.limit()) {
      return false;
    }
    nextPosition += entry.wrap(entries, nextPosition).getLength();
    return true;
  }

  /** Returns a view of the current entry, valid until {@link #advance}. */
  public Entry getEntry() {
    return entry;
  }

  /** Returns a view of the current entry and all later ones. */
  public ByteBuffer sliceRemaining() {
    return entries.slice(entry.getPosition(), entries.limit() - entry.getPosition());
  }
}
