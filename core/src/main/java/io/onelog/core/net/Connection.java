package io.onelog.core.net;

import io.onelog.core.HostPort;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** One end of a byte stream. No method calls the {@link ConnectionHandler} synchronously. */
public interface Connection {
  /**
   * Copies the remaining bytes of {@code data}, without changing its position, and sends them at
   * the end of the loop cycle together with the cycle's other writes. Does nothing after a close.
   * The caller bounds the queue with {@link #getQueuedBytes}.
   */
  void write(ByteBuffer data);

  /** As {@link #write}, for the buffer of {@code lease}, which it releases instead of copying. */
  default void transfer(OutputBufferPool.Lease lease) {
    write(lease.getBuffer());
    lease.release();
  }

  /** Sends the bytes written so far before the waiting output of the loop's other connections. */
  default void expediteOutput() {}

  /** Returns the number of written bytes that the kernel has not yet accepted. */
  long getQueuedBytes();

  /** Returns the memory that holds the queued bytes. It outlasts a {@link #close}. */
  default long getOutputMemoryBytes() {
    return getQueuedBytes();
  }

  /**
   * Stops or resumes calls to {@link ConnectionHandler#onData}. On resumption, bytes that the
   * handler left unconsumed are offered again.
   */
  void setReadEnabled(boolean enabled);

  /** Stops reading, sends the queued bytes for a bounded time, then closes. */
  void close();

  /** Closes at once and discards the queued bytes. */
  void abort();

  HostPort getRemoteAddress();

  /**
   * Returns what has reached this host and has yet to be reported to the handler. It may cost a
   * system call. The answer does not cover the rest of a buffer that {@link
   * ConnectionHandler#onData} is processing.
   */
  default InputState pollInputState() {
    return InputState.IDLE;
  }

  /** Returns whether the handler may still get bytes that {@link #pollInputState} covers. */
  default boolean hasUnreadInput() {
    return pollInputState() != InputState.IDLE;
  }

  /**
   * Returns an upper bound on the time since the peer's last bytes reached this host. It is {@link
   * Long#MAX_VALUE} if that is unknown, or if flow control may have delayed them. It may cost a
   * system call.
   */
  default long pollInputAgeNanos() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns a lower bound on the age of all input so far, which is 0 if it is unknown. It may cost
   * a system call.
   */
  default long pollMinInputAgeNanos() {
    return 0;
  }

  /**
   * Returns whether the peer's host has yet to acknowledge a written byte. The answer is undefined
   * once either side has closed. It may cost a system call.
   */
  default boolean hasUnacknowledgedOutput() {
    return getQueuedBytes() > 0;
  }

  /**
   * Returns whether more than a few small packets are sent and not yet acknowledged. That is false
   * while a peer that does not read holds the output back. It may cost a system call.
   */
  default boolean hasOutputInFlight() {
    return false;
  }

  /** Returns null if the state is unknown. It may cost a system call. */
  default @Nullable OutputState pollOutputState() {
    return null;
  }

  /** Makes the kernel probe the peer while the connection is idle, and close it if none answers. */
  default void enableTcpKeepAlive() {}

  /** Returns whether TLS protects the bytes. The answer never changes. */
  default boolean isEncrypted() {
    return false;
  }

  /**
   * Returns the identity in the peer's verified certificate, or null if it presented none. The
   * answer is final from the first {@link ConnectionHandler#onData} on, and null before the TLS
   * handshake has ended.
   */
  default @Nullable PeerIdentity getPeerIdentity() {
    return null;
  }

  /**
   * Returns whether the peer's certificate has expired by this host's clock, and no majority of
   * clocks has shown it to be valid.
   */
  default boolean isPeerProvisional() {
    return false;
  }

  /**
   * Says that the protocol has accepted the peer, anonymously or not. Until then an accepted
   * connection counts toward its listener's limit of unauthenticated connections, and is closed at
   * the listener's authentication timeout. Further calls do nothing.
   */
  default void markAuthenticated() {}

  /**
   * Reports whether this unauthenticated connection waits for this node, and not for its peer. Only
   * one that waits for its peer loses its slot to a newer connection of its address.
   */
  default void setAwaitingServer(boolean isAwaiting) {}

  /**
   * Counts this socket, which a load balancer has opened, toward the listener's limits for the
   * client at {@code host}. Returns false if that client is at its limit.
   */
  default boolean admitClientHost(String host) {
    return true;
  }
}
