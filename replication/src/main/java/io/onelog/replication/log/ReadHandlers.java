package io.onelog.replication.log;

import io.onelog.storage.ReadCallback;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link ReadCallback} made of functions. */
record ReadHandlers(
    Consumer<? super ByteBuffer> entriesHandler, Runnable notFoundHandler, Runnable damageHandler)
    implements ReadCallback {
  /** Returns handlers that give {@code callback} the entries, or null after any failure. */
  static ReadHandlers adapt(Consumer<@Nullable ByteBuffer> callback) {
    return new ReadHandlers(callback, () -> callback.accept(null), () -> callback.accept(null));
  }

  @Override
  public void onEntries(ByteBuffer entries) {
    entriesHandler.accept(entries);
  }

  @Override
  public void onNotFound() {
    notFoundHandler.run();
  }

  @Override
  public void onDamaged(long firstIndex, long lastIndex) {
    damageHandler.run();
  }
}
