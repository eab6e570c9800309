package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.LoopCalls;
import io.onelog.core.net.IncompleteFrame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of the connections of all I/O loops: received bytes, requests in progress and
 * unsent responses.
 *
 * <p>Only a large batch waits for memory, in the {@link ReservationQueue}, because a stalled client
 * could otherwise block the others. Fetch responses shrink as the budget fills. Above the limit,
 * the connections with the greatest product of bytes and time without progress are closed. Unsent
 * responses of closed connections go first, and the oldest requests that are still arriving go
 * after the other large buffers.
 */
final class MemoryBudget {
  /** One response may take this fraction of the free memory. */
  private static final int RESPONSE_SHARE_DIVISOR = 8;

  private record Usage(
      KafkaConnection connection, long bytes, double stalledByteNanos, long growingSinceNanos) {}

  private final long maxBytes;
  private final ReservationQueue reservations;
  private final List<ConnectionAcceptor> acceptors = new CopyOnWriteArrayList<>();
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicBoolean isEnforcing = new AtomicBoolean();

  MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
    reservations = new ReservationQueue(maxBytes / 2);
  }

  ReservationQueue getReservations() {
    return reservations;
  }

  long getFreeBytes() {
    return maxBytes - getUsedBytes();
  }

  boolean isHalfFull() {
    return getFreeBytes() < maxBytes / 2;
  }

  void addAcceptor(ConnectionAcceptor acceptor) {
    acceptors.add(acceptor);
  }

  long getUsedBytes() {
    return usedBytes.get() + reservations.getChargedBytes();
  }

  int getResponseAllowanceBytes() {
    return Math.clamp(getFreeBytes() / RESPONSE_SHARE_DIVISOR, 0, Integer.MAX_VALUE);
  }

  void addUsage(long deltaBytes) {
    if (deltaBytes != 0) {
      usedBytes.addAndGet(deltaBytes);
    }
  }

  /** If the usage exceeds the limit, closes connections in later tasks until it no longer does. */
  void checkLimit(EventLoop callerLoop) {
    if (getFreeBytes() < 0 && isEnforcing.compareAndSet(false, true)) {
      LoopCalls.<ConnectionAcceptor, List<Usage>>collectResults(
          callerLoop,
          acceptors,
          ConnectionAcceptor::getLoop,
          (acceptor, callback) ->
              callback.accept(
                  acceptor.getConnections().stream().map(MemoryBudget::measureUsage).toList()),
          usages -> closeConnections(callerLoop, selectConnections(usages)));
    }
  }

  private static Usage measureUsage(KafkaConnection connection) {
    connection.measureMemory();
    return new Usage(
        connection,
        connection.getChargedBytes(),
        connection.getStalledByteNanos(),
        connection.getFrameGrowingSinceNanos());
  }

  private List<KafkaConnection> selectConnections(List<List<Usage>> usagesByLoop) {
    List<Usage> usages = new ArrayList<>();
    usagesByLoop.forEach(usages::addAll);
    usages.sort(Comparator.comparingDouble(Usage::stalledByteNanos));
    IncompleteFrame.prioritizeOldest(
        usages, Usage::growingSinceNanos, Usage::bytes, maxBytes, maxBytes);
    long excessBytes =
        usages.stream().mapToLong(Usage::bytes).sum() + reservations.getChargedBytes() - maxBytes;
    List<KafkaConnection> selected = new ArrayList<>();
    while (excessBytes > 0) {
      Usage usage = usages.removeLast();
      selected.add(usage.connection());
      excessBytes -= usage.bytes();
    }
    return selected;
  }

  private void closeConnections(EventLoop callerLoop, List<KafkaConnection> connections) {
    String detail = "usedBytes=" + getUsedBytes() + ", maxMemoryBytes=" + maxBytes;
    LoopCalls.awaitAll(
        callerLoop,
        connections,
        KafkaConnection::getLoop,
        (connection, onDone) -> {
          connection.close(KafkaCloseReason.MEMORY_LIMIT, detail);
          onDone.run();
        },
        () -> {
          isEnforcing.set(false);
          checkLimit(callerLoop);
        });
  }
}
