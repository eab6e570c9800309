package io.onelog.stream.server.state;

import io.onelog.core.codec.WireReader;

/** Decodes and applies the state changes of some types. */
public interface ChangeHandler {
  /** Returns the types that this handler owns. {@link StateChanges} lists the assigned ranges. */
  byte[] listChangeTypes();

  /**
   * Applies one change, and returns whether the size of a {@link StatePart} may have changed.
   *
   * @param id the first field of the change
   * @param input is before the other fields, and must be left behind them
   */
  boolean applyChange(byte type, long id, WireReader input);
}
