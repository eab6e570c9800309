package io.onelog.tiering.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The callbacks that wait for one load. */
final class Waiters<T> {
  /** Readers that time out retry, and a store that hangs must not collect them without bound. */
  private static final int MAX_COUNT = 1024;

  private record Waiter<T>(Consumer<T> onLoaded, Consumer<IOException> onFailure) {}

  private final List<Waiter<T>> waiters = new ArrayList<>(1);

  /** {@code onFailure} may run during the call. */
  void addWaiter(Consumer<T> onLoaded, Consumer<IOException> onFailure) {
    if (waiters.size() < MAX_COUNT) {
      waiters.add(new Waiter<>(onLoaded, onFailure));
    } else {
      onFailure.accept(new IOException(MAX_COUNT + " reads are waiting for one request"));
    }
  }

  void completeAll(T value) {
    removeWaiters().forEach(waiter -> waiter.onLoaded().accept(value));
  }

  void failAll(IOException failure) {
    removeWaiters().forEach(waiter -> waiter.onFailure().accept(failure));
  }

  private List<Waiter<T>> removeWaiters() {
    List<Waiter<T>> removed = List.copyOf(waiters);
    waiters.clear();
    return removed;
  }
}
