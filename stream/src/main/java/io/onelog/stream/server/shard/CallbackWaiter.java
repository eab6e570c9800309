package io.onelog.stream.server.shard;

import java.util.function.Consumer;

/** Tells {@code callback} whether the awaited entry is committed. */
record CallbackWaiter(Consumer<Boolean> callback) implements CommitWaiter {
  @Override
  public void onCommitted() {
    callback.accept(true);
  }

  @Override
  public void onAborted() {
    callback.accept(false);
  }
}
