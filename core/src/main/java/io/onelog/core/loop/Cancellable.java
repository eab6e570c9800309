package io.onelog.core.loop;

/** A handle that stops a timer or a listener. */
@FunctionalInterface
public interface Cancellable {
  /** Prevents further callbacks. It may be called more than once, on the owning loop only. */
  void cancel();
}
