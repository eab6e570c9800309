package io.onelog.storage;

import java.nio.ByteBuffer;

/**
 * The outcome of a write that bypasses the write-ahead log. Exactly one method runs, on the loop
 * and never inside the call that started the write.
 */
public interface WriteCallback {
  /** The borrowed {@code entries} have just become part of the log. */
  void onAppended(ByteBuffer entries);

  /** Nothing was changed, because the disk is full or the log changed during the write. */
  void onRejected();
}
