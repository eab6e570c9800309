package io.onelog.tiering.read;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.object.ObjectStore;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** Limits one loop's requests to the object store. No disk read waits in this queue. */
final class RequestQueue {
  private static final int MAX_WAITING_COUNT = 4096;

  private record Request(
      String key,
      long position,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {}

  private final EventLoop loop;
  private final ObjectStore store;
  private final int maxRunningCount;
  private final Queue<Request> waiting = new ArrayDeque<>();
  private final Counter requests;
  private final Counter receivedBytes;
  private int runningCount;

  RequestQueue(Environment environment, ObjectStore store, int maxRunningCount) {
    this.loop = environment.loop();
    this.store = store;
    this.maxRunningCount = maxRunningCount;
    requests = environment.metrics().counter("onelog.tiering.read.requests");
    receivedBytes = environment.metrics().counter("onelog.tiering.read.bytes");
  }

  /** Returns whether a request that nobody waits for may start. */
  boolean hasSpareCapacity() {
    return 2 * runningCount < maxRunningCount;
  }

  /** As {@link ObjectStore#getObject}. */
  void getObject(
      String key,
      long position,
      int length,
      Consumer<byte[]> onSuccess,
      Consumer<IOException> onFailure) {
    if (waiting.size() == MAX_WAITING_COUNT) {
      loop.execute(
          () -> onFailure.accept(new IOException(MAX_WAITING_COUNT + " requests are waiting")));
      return;
    }
    waiting.add(new Request(key, position, length, onSuccess, onFailure));
    startNextRequest();
  }

  private void startNextRequest() {
    if (runningCount == maxRunningCount || waiting.isEmpty()) {
      return;
    }
    Request request = waiting.remove();
    runningCount++;
    requests.increment();
    store.getObject(
        request.key(),
        request.position(),
        request.length(),
        loop::execute,
        bytes -> {
          receivedBytes.increment(bytes.length);
          finishRequest();
          request.onSuccess().accept(bytes);
        },
        failure -> {
          finishRequest();
          request.onFailure().accept(failure);
        });
  }

  private void finishRequest() {
    runningCount--;
    startNextRequest();
  }
}
