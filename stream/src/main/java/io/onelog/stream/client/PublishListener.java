package io.onelog.stream.client;

import io.onelog.core.Prefetchable;

/** Receives the outcomes of writes, on the client's loop. */
@FunctionalInterface
public interface PublishListener extends Prefetchable {
  /**
   * Reports the write that was submitted with {@code token}. It is called once per write, in
   * submission order within a shard, and never from within the submitting call. It may submit.
   */
  void onComplete(int token, PublishOutcome outcome);
}
