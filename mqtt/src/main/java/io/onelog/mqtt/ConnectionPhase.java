package io.onelog.mqtt;

import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The state of a {@link MqttConnection}. Every transition leads to a later constant. */
enum ConnectionPhase {
  AWAITING_CONNECT(InputPolicy.EXPECT_CONNECT),

  /** The CONNECT waits for admission, authentication or its session shard. */
  CONNECTING(InputPolicy.DEFER),

  /** The only phase in which the connection asks for deliveries. */
  ESTABLISHED(InputPolicy.HANDLE),

  /** The gateway is stopping. Open exchanges are finished, and no further one starts. */
  FINISHING_EXCHANGES(InputPolicy.HANDLE),

  /** A newer connection has the session. This one handles the input that has reached the host. */
  DRAINING_INPUT(InputPolicy.HANDLE),

  /** The client has exceeded Receive Maximum, and gets its pending acknowledgments first. */
  FLUSHING_ACKNOWLEDGMENTS(InputPolicy.DISCARD),

  /** The close is decided. Unread input may hold a DISCONNECT, and would turn it into a reset. */
  DISCARDING_INPUT(InputPolicy.DISCARD),

  /** The socket is closed, and some writes have no outcome yet. */
  DRAINING_WRITES(InputPolicy.NONE),

  CLOSED(InputPolicy.NONE);

  /** What happens to a packet that arrives. */
  enum InputPolicy {
    EXPECT_CONNECT,
    DEFER,

    /** It is handled, or deferred while the connection has a {@link WaitReason}. */
    HANDLE,

    /** Only the first DISCONNECT is kept. */
    DISCARD,

    /** The connection is closed. */
    NONE
  }

  /** What can change the phase. */
  enum Event {
    CONNECT_RECEIVED,
    SESSION_ACCEPTED,
    GATEWAY_STOPPING,
    SESSION_TAKEN_OVER,
    RECEIVE_MAXIMUM_EXCEEDED,

    /** The gateway ends a connection that has unread input. */
    CLOSE_DEFERRED,

    /** The last write has its outcome, or the phase's wait for it has timed out. */
    WRITES_COMPLETED,
    SOCKET_RELEASED
  }

  private static final Map<Event, Map<ConnectionPhase, ConnectionPhase>> TRANSITIONS =
      new EnumMap<>(Event.class);

  static {
    // The event, its target, and the phases in which it has an effect.
    addTransitions(Event.CONNECT_RECEIVED, CONNECTING, AWAITING_CONNECT);
    addTransitions(Event.SESSION_ACCEPTED, ESTABLISHED, CONNECTING);
    addTransitions(Event.GATEWAY_STOPPING, FINISHING_EXCHANGES, ESTABLISHED);
    addTransitions(Event.SESSION_TAKEN_OVER, DRAINING_INPUT, ESTABLISHED, FINISHING_EXCHANGES);
    addTransitions(
        Event.RECEIVE_MAXIMUM_EXCEEDED, FLUSHING_ACKNOWLEDGMENTS, ESTABLISHED, DRAINING_INPUT);
    addTransitions(
        Event.CLOSE_DEFERRED, DISCARDING_INPUT, ESTABLISHED, FINISHING_EXCHANGES, DRAINING_INPUT);
    addTransitions(Event.WRITES_COMPLETED, DISCARDING_INPUT, FLUSHING_ACKNOWLEDGMENTS);
    addTransitions(Event.WRITES_COMPLETED, CLOSED, DRAINING_WRITES);
    addTransitions(Event.SOCKET_RELEASED, CLOSED, AWAITING_CONNECT, CONNECTING);
    addTransitions(
        Event.SOCKET_RELEASED,
        DRAINING_WRITES,
        ESTABLISHED,
        FINISHING_EXCHANGES,
        DRAINING_INPUT,
        FLUSHING_ACKNOWLEDGMENTS,
        DISCARDING_INPUT);
  }

  private final InputPolicy inputPolicy;

  ConnectionPhase(InputPolicy inputPolicy) {
    this.inputPolicy = inputPolicy;
  }

  InputPolicy getInputPolicy() {
    return inputPolicy;
  }

  /** Returns the phase after {@code event}, or null if that has no effect in this one. */
  @Nullable ConnectionPhase findSuccessor(Event event) {
    return TRANSITIONS.getOrDefault(event, Map.of()).get(this);
  }

  /** Returns whether the connection has had its CONNACK and is not closed. */
  boolean isEstablished() {
    return inputPolicy == InputPolicy.HANDLE || inputPolicy == InputPolicy.DISCARD;
  }

  boolean isClosed() {
    return inputPolicy == InputPolicy.NONE;
  }

  private static void addTransitions(
      Event event, ConnectionPhase target, ConnectionPhase... sources) {
    for (ConnectionPhase source : sources) {
      TRANSITIONS
          .computeIfAbsent(event, _ -> new EnumMap<>(ConnectionPhase.class))
          .put(source, target);
    }
  }
}
