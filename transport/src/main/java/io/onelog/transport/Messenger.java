package io.onelog.transport;

import io.onelog.core.HostPort;
import java.util.function.BiConsumer;

/**
 * Sends messages to other endpoints. For each peer and lane they arrive in order and at most once.
 * They are lost only when a connection breaks or cannot be opened, which {@link PeerListener}
 * reports; later messages then arrive after a gap.
 */
public interface Messenger {
  /** The largest encoded message. */
  int MAX_MESSAGE_BYTES = 32 << 20;

  Endpoint getLocalEndpoint();

  /**
   * Records where the main loop of {@code nodeId} listens. A gateway is reachable only while it is
   * connected.
   */
  void setAddress(int nodeId, HostPort address);

  /**
   * Encodes {@code message} before returning and sends it at the end of the loop cycle. The local
   * endpoint is a valid {@code peer}.
   */
  void send(Endpoint peer, Lane lane, Message message);

  default void send(Endpoint peer, Message message) {
    send(peer, Lane.LIVE, message);
  }

  /**
   * Sets the one handler of the record class {@code type}. The message's {@code ByteBuffer}
   * components are valid only during the call. Messages with no handler are dropped.
   */
  <M extends Message> void register(Class<M> type, BiConsumer<Endpoint, M> handler);

  /**
   * Makes one attempt to connect to {@code nodeId}, unless a connection or an attempt exists.
   *
   * @param defaultAddress applies unless the node's address is already known
   */
  void probeNode(int nodeId, HostPort defaultAddress);

  /** Returns whether {@code peer} is not connected, and refused the last attempt to connect. */
  boolean isRefusingConnections(Endpoint peer);

  void addListener(PeerListener listener);

  /** Sets the only filter. Without one, every message is delivered. */
  void setPeerFilter(PeerFilter filter);
}
