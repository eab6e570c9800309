package io.onelog.stream.server.shard;

/** Receives the outcome of producing one batch, exactly once. */
@FunctionalInterface
public interface ProduceCallback {
  /** Reports the outcome. It may produce again. */
  void onComplete(ProduceResult result);
}
