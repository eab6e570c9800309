package io.onelog.kafka.protocol;

import io.onelog.core.loop.Cancellable;
import io.onelog.core.net.Connection;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One connection's memory in the {@link ReservationQueue}, which protects its response from
 * eviction until that is sent or stalls. Confined to the connection's loop, except as stated.
 */
final class ResponseReservation implements ReservationQueue.Holder {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final long STALL_NANOS = Duration.ofSeconds(5).toNanos();

  /** The reservation adds this fraction for the unused ends of the socket's buffers. */
  private static final int OVERHEAD_DIVISOR = 16;

  private final KafkaConnection connection;
  private final Connection socket;
  private final MemoryBudget budget;
  private volatile long bytes;
  private @Nullable Cancellable timer;

  ResponseReservation(KafkaConnection connection, Connection socket, MemoryBudget budget) {
    this.connection = connection;
    this.socket = socket;
    this.budget = budget;
  }

  /** May be called on any loop. */
  boolean tryReserve(int batchBytes, long nowNanos) {
    return budget
        .getReservations()
        .tryReserve(
            this,
            (long) batchBytes + batchBytes / OVERHEAD_DIVISOR,
            budget.getFreeBytes(),
            nowNanos);
  }

  @Override
  public boolean isClosed() {
    return connection.isClosed();
  }

  @Override
  public long getBytes() {
    return bytes;
  }

  @Override
  public void setBytes(long newBytes) {
    bytes = newBytes;
  }

  void onResponseWritten() {
    if (bytes > 0 && timer == null) {
      pollSocket(Long.MAX_VALUE, 0);
    }
  }

  /** Call it when the next request starts, and after the connection has closed. */
  void release() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (bytes > 0 || isClosed()) {
      budget.getReservations().release(this);
    }
  }

  private void pollSocket(long previousQueuedBytes, long previousProgressNanos) {
    long nowNanos = connection.getLoop().getMonotonicNanos();
    long queuedBytes = socket.getQueuedBytes();
    long progressNanos = queuedBytes < previousQueuedBytes ? nowNanos : previousProgressNanos;
    if (queuedBytes == 0 || bytes == 0 || nowNanos - progressNanos > STALL_NANOS) {
      release();
      connection.updateMemory();
    } else {
      timer =
          connection
              .getLoop()
              .schedule(POLL_INTERVAL, () -> pollSocket(queuedBytes, progressNanos));
    }
  }
}
