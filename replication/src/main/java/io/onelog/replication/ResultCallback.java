package io.onelog.replication;

/** Receives the outcome of an asynchronous operation, exactly once. */
@FunctionalInterface
public interface ResultCallback {
  void onResult(boolean succeeded);
}
