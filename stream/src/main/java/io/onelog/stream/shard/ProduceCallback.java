package io.onelog.stream.shard;

import io.onelog.stream.record.ProduceError;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of producing one batch, exactly once. */
@FunctionalInterface
public interface ProduceCallback {
  /** The {@code baseOffset} that accompanies every error. */
  long NO_OFFSET = -1;

  /**
   * Reports the outcome. It may produce again.
   *
   * @param baseOffset the offset of the batch's first record; for a duplicate, the original's
   * @param errorMessage the reason for the client, or null on success
   */
  void onComplete(ProduceError error, long baseOffset, @Nullable String errorMessage);
}
