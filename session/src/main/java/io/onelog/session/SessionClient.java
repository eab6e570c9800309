package io.onelog.session;

import io.onelog.core.loop.Cancellable;

/**
 * Attaches device connections to their sessions. Failover of a session shard shows only as a delay:
 * no connection is closed and no delivery is repeated.
 */
public interface SessionClient {
  /**
   * Creates or resumes the session of {@code options.clientId()} and takes it over from any other
   * connection. The request waits for as long as the session shard has no leader, so the caller
   * applies its own timeout and then calls {@link SessionHandle#disconnect}.
   *
   * <p>The {@code listener} gets no event from inside this method or a method of the handle.
   */
  SessionHandle connect(ConnectOptions options, SessionListener listener);

  /**
   * Reports a CONNECT with pipelined packets that has yet to be admitted or authenticated. For less
   * than a second, or until it is canceled, the clients that would supersede it and do not wait for
   * CONNACK are queued behind it.
   */
  Cancellable announceConnect(String clientId, long turnStartNanos);

  /**
   * Reports a CONNECT that waits for its turn to {@link #connect}. Until the result is canceled,
   * its session's shard applies no expiry or will delay that ends after {@code arrivalNanos}.
   */
  Cancellable reportQueuedConnect(String clientId, long arrivalNanos);

  /**
   * Sends the queued reports of lost connections, whose wills a stopping gateway would otherwise
   * leave to be canceled. Returns whether the shards have committed the end of every connection,
   * whatever its reason.
   */
  boolean flushEndReports();
}
