package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.fence.SessionFenceTable;
import io.onelog.stream.server.state.StateChanges;
import io.onelog.stream.server.writer.WriterTable;
import java.nio.ByteBuffer;

/**
 * The changes of ordinary readings that a follower has yet to apply: writers' sequences, and held
 * and released packet ids. A follower reads neither, so it applies many entries' changes together,
 * and loads a row once instead of once per entry. See journal/56-reading-path.md.
 */
final class DeferredChanges {
  /** There is a buffer for each shard, and no budget counts it. */
  private static final int MAX_BYTES = 2048;

  private final WireWriter changes = new WireWriter(0);

  /** Copies the changes of an entry, or returns false if they must be applied now. */
  boolean tryAddEntry(ByteBuffer entryChanges) {
    int start = entryChanges.position();
    int length = entryChanges.remaining();
    if (changes.getSize() + length > MAX_BYTES) {
      return false;
    }
    boolean isDeferrable = length > 0 && skipReadingChanges(StateChanges.openChanges(entryChanges));
    entryChanges.position(start);
    if (isDeferrable) {
      // Only the first change keeps the format version.
      int skippedBytes = changes.getSize() == 0 ? 0 : 1;
      changes.writeRaw(entryChanges, start + skippedBytes, length - skippedBytes);
    }
    return isDeferrable;
  }

  /** Must precede every other change of {@code state}, a snapshot, and leadership. */
  void applyTo(StreamShardState state) {
    if (changes.getSize() > 0) {
      state.apply(changes.getView());
      changes.clear();
    }
  }

  void clear() {
    changes.clear();
  }

  /** Returns false at the first change of another kind. */
  private static boolean skipReadingChanges(WireReader input) {
    while (input.hasRemaining()) {
      byte type = input.readByte();
      if (type != WriterTable.WRITER
          && type != SessionFenceTable.MESSAGE_HELD
          && type != SessionFenceTable.ID_RELEASED) {
        return false;
      }
      input.readUnsignedVarint();
      input.readUnsignedVarint();
      if (type == SessionFenceTable.MESSAGE_HELD) {
        input.skip(Long.BYTES);
      } else if (type == WriterTable.WRITER) {
        input.readUnsignedVarint();
        if (input.readLength() > 0) {
          return false;
        }
      }
    }
    return true;
  }
}
