package io.onelog.replication.leader;

import io.onelog.core.loop.EventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/** The leaders that wait for the same round, and the load that their requests represent. */
final class FlushQueue {
  /** A shard's requests within this time count as one, so few busy shards never pace a node. */
  private static final long REQUEST_WINDOW_NANOS = 1_000_000;

  private final EventLoop loop;
  private final Consumer<LeaderState> flushAction;
  private final Queue<LeaderState> leaders = new ArrayDeque<>();
  private long firstRequestNanos;
  private long requestCount;

  FlushQueue(EventLoop loop, Consumer<LeaderState> flushAction) {
    this.loop = loop;
    this.flushAction = flushAction;
  }

  boolean isEmpty() {
    return leaders.isEmpty();
  }

  long getFirstRequestNanos() {
    return firstRequestNanos;
  }

  /** Counts a request of {@code leader}, and adds it unless it {@code isQueued}. */
  void addRequest(LeaderState leader, boolean isQueued) {
    requestCount++;
    if (!isQueued) {
      if (leaders.isEmpty()) {
        firstRequestNanos = loop.getMonotonicNanos();
      }
      leaders.add(leader);
    }
  }

  /**
   * Flushes the leaders that were queued before this call, and returns their cost in tokens. The
   * cost follows the requests and not the entries: otherwise a node would leave the paced rounds
   * because they have made its entries few.
   */
  long flushLeaders(long nowNanos) {
    long windowCount = (nowNanos - firstRequestNanos) / REQUEST_WINDOW_NANOS + 1;
    long tokenCount = Math.min(requestCount, leaders.size() * windowCount);
    requestCount = 0;
    firstRequestNanos = nowNanos;
    for (int remaining = leaders.size(); remaining > 0; remaining--) {
      flushAction.accept(leaders.remove());
    }
    return tokenCount;
  }
}
