package io.onelog.stream.server.shard;

import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.stream.server.state.ChangeHandler;
import io.onelog.stream.server.state.StateChanges;
import java.nio.ByteBuffer;

/**
 * The change after which a replica of a deleted stream keeps only its writers and packet ids.
 *
 * <pre>
 * 90 SEAL  0 (the only change of its entry)
 * </pre>
 */
final class SealChange implements ChangeHandler {
  private static final byte SEAL = 90;

  private boolean isApplied;

  static ByteBuffer encodeChange() {
    return StateChanges.startChange(SEAL, 0, new WireWriter()).getView();
  }

  boolean isApplied() {
    return isApplied;
  }

  @Override
  public byte[] listChangeTypes() {
    return new byte[] {SEAL};
  }

  @Override
  public boolean applyChange(byte type, long id, WireReader input) {
    isApplied = true;
    return true;
  }
}
