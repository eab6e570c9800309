package io.onelog.session.server.state;

import io.onelog.core.codec.TypeId;
import io.onelog.session.EndReason;

/**
 * The logged state of a session's latest connection. Each connection has one {@link
 * SessionOperation.Connect} and one {@link SessionOperation.EndConnection}.
 *
 * <pre>
 * operation      from                       to
 * Connect        no session, or any Ended   Connected
 * EndConnection  Connected                  any Ended
 * StartTimers    any Ended                  Offline
 * EndSession     any Ended                  no session
 * </pre>
 */
public sealed interface ConnectionState {
  ConnectionState CONNECTED = new Connected();

  /** The connection owns the session, whether or not its client has received CONNACK. */
  @TypeId(1)
  record Connected() implements ConnectionState {}

  /** The connection has lost the session, and never regains it. */
  sealed interface Ended extends ConnectionState {
    EndReason reason();

    /** Returns the cluster time of the end, on which no deadline depends. */
    long endedAtMs();
  }

  /** A stopping gateway has closed the socket. No will or expiry is due during the grace period. */
  @TypeId(2)
  record Released(long endedAtMs) implements Ended {
    @Override
    public EndReason reason() {
      return EndReason.GATEWAY_STOPPED;
    }
  }

  /** A silent gateway may still hold the socket. Only a delay or an expiry interval of 0 is due. */
  @TypeId(3)
  record Lost(long endedAtMs) implements Ended {
    @Override
    public EndReason reason() {
      return EndReason.GATEWAY_LOST;
    }
  }

  /**
   * The will delay and the expiry interval are running.
   *
   * @param sessionClockMs the start of the expiry interval, by {@link
   *     EndedConnections#getClockMillis}
   * @param elapsedMs the start of the will delay in the cluster's elapsed time, or {@link
   *     #UNKNOWN_TIME}
   */
  @TypeId(4)
  record Offline(EndReason reason, long endedAtMs, long sessionClockMs, long elapsedMs)
      implements Ended {
    /** The leader had no bound on the elapsed time, so only the session clock counts the delay. */
    public static final long UNKNOWN_TIME = -1;
  }
}
