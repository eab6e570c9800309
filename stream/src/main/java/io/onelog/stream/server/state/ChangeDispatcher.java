package io.onelog.stream.server.state;

import static io.onelog.core.Invariants.checkInvariant;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Passes each state change of one shard to the handler that owns its type. The leader, followers
 * and recovery all apply the same bytes through it.
 */
public final class ChangeDispatcher {
  private static final int SCRATCH_BYTES = 256;

  private @Nullable ChangeHandler[] handlersByType = new ChangeHandler[0];
  private WireWriter scratch = new WireWriter(SCRATCH_BYTES);

  /**
   * Reads the initial buffer of {@link #scratch}, so that a change which fits allocates nothing.
   */
  private WireReader scratchReader = new WireReader(scratch.reserve(0));

  private boolean hasSizeChange = true;

  public void addHandler(ChangeHandler handler) {
    for (byte type : handler.listChangeTypes()) {
      if (type >= handlersByType.length) {
        handlersByType = Arrays.copyOf(handlersByType, type + 1);
      }
      checkInvariant(handlersByType[type] == null, "change type=%d has two handlers", type);
      handlersByType[type] = handler;
    }
  }

  /** Returns an empty buffer, in which a leader encodes one change for {@link #logAndApply}. */
  public WireWriter clearScratch() {
    return scratch.clear();
  }

  /** As {@link #clearScratch}, and writes the type and the first field. */
  public WireWriter startChange(byte type, long id) {
    return StateChanges.startChange(type, id, scratch.clear());
  }

  /**
   * Appends {@code change}, which is the scratch buffer, to {@code log} and applies it. Only a
   * log's first change keeps the format version.
   */
  public void logAndApply(WireWriter change, WireWriter log) {
    ByteBuffer bytes = change.reserve(0).flip();
    log.writeRaw(bytes.position(log.getSize() == 0 ? 0 : 1));
    bytes.position(1);
    if (bytes.capacity() == SCRATCH_BYTES) {
      applyChange(scratchReader);
    } else {
      // No shard keeps a buffer of the size of its largest change.
      scratch = new WireWriter(SCRATCH_BYTES);
      scratchReader = new WireReader(scratch.reserve(0));
      applyChange(new WireReader(bytes));
    }
  }

  /** Applies about {@code maxBytes} of changes, and returns whether none remains. */
  public boolean applyChanges(WireReader input, int maxBytes) {
    int endRemaining = Math.max(0, input.getBuffer().remaining() - maxBytes);
    while (input.getBuffer().remaining() > endRemaining) {
      applyChange(input);
    }
    return !input.hasRemaining();
  }

  /** Returns whether the size of a part may have changed since the last call. */
  public boolean takeSizeChange() {
    boolean mayHaveChanged = hasSizeChange;
    hasSizeChange = false;
    return mayHaveChanged;
  }

  private void applyChange(WireReader input) {
    byte type = input.readByte();
    ChangeHandler handler = type >= 0 && type < handlersByType.length ? handlersByType[type] : null;
    if (handler == null) {
      throw StateChanges.createUnknownTypeError(type);
    }
    hasSizeChange |= handler.applyChange(type, input.readUnsignedVarint(), input);
  }
}
