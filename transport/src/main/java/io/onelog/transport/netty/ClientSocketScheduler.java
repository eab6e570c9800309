package io.onelog.transport.netty;

import io.netty.channel.epoll.EpollIoOps;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Limits the time that one loop cycle gives to clients' sockets. The others wait in order for later
 * cycles, so heartbeats, replication and timers run however many clients are ready at once.
 *
 * <p>Ignoring the excess events would not do: epoll reports level-triggered sockets again in the
 * same order, so the last ones would starve.
 */
final class ClientSocketScheduler {
  private static final long MAX_NANOS_PER_CYCLE = Duration.ofMillis(20).toNanos();
  private static final int SOCKETS_PER_CLOCK_READ = 4;

  private final SequencedMap<SocketHandle, EpollIoOps> deferred = new LinkedHashMap<>();
  private int servedCount;
  private long startNanos;
  private boolean overdue;

  void handleEvent(SocketHandle handle, EpollIoOps operations) {
    if (overdue || !deferred.isEmpty()) {
      deferred.put(handle, operations);
    } else {
      serveSocket(handle, operations);
    }
  }

  /** Serves deferred sockets for the rest of this cycle's time. Call it after each poll. */
  void finishCycle() {
    while (!overdue && !deferred.isEmpty()) {
      Map.Entry<SocketHandle, EpollIoOps> event = deferred.pollFirstEntry();
      serveSocket(event.getKey(), event.getValue());
    }
    servedCount = 0;
    overdue = false;
  }

  boolean hasDeferredSockets() {
    return !deferred.isEmpty();
  }

  private void serveSocket(SocketHandle handle, EpollIoOps operations) {
    if (servedCount == 0) {
      startNanos = System.nanoTime();
    }
    handle.dispatchEvent(operations);
    overdue =
        ++servedCount % SOCKETS_PER_CLOCK_READ == 0
            && System.nanoTime() - startNanos > MAX_NANOS_PER_CYCLE;
  }
}
