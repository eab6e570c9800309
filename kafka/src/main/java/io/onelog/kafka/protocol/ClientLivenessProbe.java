package io.onelog.kafka.protocol;

import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.InputState;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Finds out whether a client still waits for its only started request, by sending the first byte of
 * the response's size early. The client's host acknowledges that byte if the socket is open, and
 * otherwise resets the connection, however late its close is.
 */
final class ClientLivenessProbe {
  /** The size of any response below 16 MiB starts with this many zero bytes. */
  static final int PROBE_BYTES = 1;

  private static final long MAX_POLL_INTERVAL_MS = 500;

  private final EventLoop loop;
  private final Connection socket;

  /** Sends the probe. */
  ClientLivenessProbe(EventLoop loop, Connection socket) {
    this.loop = loop;
    this.socket = socket;
    socket.write(ByteBuffer.allocate(PROBE_BYTES));
  }

  /** Tells {@code callback} whether the connection is closed, at the latest when TCP times out. */
  void awaitOutcome(Consumer<Boolean> callback) {
    pollSocket(1, callback);
  }

  private void pollSocket(long intervalMs, Consumer<Boolean> callback) {
    // A reset also empties the send queue, so the input state is read last.
    boolean isAcknowledged = !socket.hasUnacknowledgedOutput();
    boolean isClosed = socket.pollInputState() == InputState.CLOSED;
    if (isAcknowledged || isClosed) {
      callback.accept(isClosed);
    } else {
      loop.schedule(
          Duration.ofMillis(intervalMs),
          () -> pollSocket(Math.min(2 * intervalMs, MAX_POLL_INTERVAL_MS), callback));
    }
  }
}
