package io.onelog.transport;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ProtocolConstant;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends messages to other endpoints. For each peer and lane they arrive in order and at most once.
 * They are lost only when a connection breaks or cannot be opened, which {@link PeerListener}
 * reports; later messages then arrive after a gap.
 */
public interface Messenger {
  /** The largest encoded message. */
  @ProtocolConstant int MAX_MESSAGE_BYTES = 32 << 20;

  /** The argument of {@link #setRelayId} for no relay. */
  int NO_RELAY = -1;

  Endpoint getLocalEndpoint();

  /** Returns {@link TransportConfig#shardLoopCount}. */
  int getShardLoopCount();

  /**
   * Returns the index in {@link #listShardEndpoints} of the owner of {@code shardId}. It is the
   * same on every node.
   */
  default int getShardLoopIndex(ShardId shardId) {
    return computeLoopIndex(shardId, getShardLoopCount());
  }

  /** Divides the shards among {@code loopCount} loops. Doubling that count halves each part. */
  static int computeLoopIndex(ShardId shardId, int loopCount) {
    // One of K nodes leads every Kth shard, so a plain remainder could give them all to one loop.
    // This permutation spreads them for every K up to 12. See journal/51-virtual-loops.md.
    return Math.floorMod(13L * (shardId.streamId() + shardId.index()), 48) * loopCount / 48;
  }

  /** Returns the endpoint that owns the replica of {@code shardId} on {@code nodeId}. */
  default Endpoint getShardEndpoint(int nodeId, ShardId shardId) {
    return getShardLoopCount() == 0
        ? Endpoint.ofNode(nodeId)
        : Endpoint.ofShardLoop(nodeId, getShardLoopIndex(shardId));
  }

  /** Returns the endpoints that own the replicas of the storage node {@code nodeId}. */
  default List<Endpoint> listShardEndpoints(int nodeId) {
    return getShardLoopCount() == 0
        ? List.of(Endpoint.ofNode(nodeId))
        : IntStream.range(0, getShardLoopCount())
            .mapToObj(loopIndex -> Endpoint.ofShardLoop(nodeId, loopIndex))
            .toList();
  }

  /** Returns whether a replica of {@code shardId} on this node belongs to the local endpoint. */
  default boolean ownsShard(ShardId shardId) {
    return getShardEndpoint(getLocalEndpoint().nodeId(), shardId).equals(getLocalEndpoint());
  }

  /**
   * Records where {@code nodeId} listens, and refuses any process with that id that does not answer
   * there. Without an address, a node is reachable while connected.
   */
  void setAddress(int nodeId, HostPort address);

  /** As {@link #setAddress}, for a node without a data directory, which may restart anywhere. */
  void setMovableAddress(int nodeId, HostPort address);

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
   * Names a node with which this endpoint exchanges frames often. It then forwards the {@linkplain
   * Message#isForwardable forwardable} messages to and from the nodes that ask for that.
   */
  void setRelayId(int relayId);

  /**
   * Makes one attempt to connect to {@code nodeId}, unless a connection or an attempt exists.
   *
   * @param defaultAddress applies unless the node's address is already known
   */
  void probeNode(int nodeId, HostPort defaultAddress);

  /**
   * Returns whether the last event of the link to {@code nodeId} was {@link
   * PeerListener#onConnected}.
   */
  boolean isConnected(int nodeId);

  /**
   * Returns whether the open connection to {@code nodeId} has delivered nothing for half of {@link
   * TransportConfig#silenceTimeout}.
   */
  boolean isSilent(int nodeId);

  /**
   * Returns whether {@code peer} is not connected, and refused the last attempt to connect. A
   * rejecting firewall has the same effect as a stopped node.
   */
  boolean isRefusingConnections(Endpoint peer);

  /**
   * Returns, by node id, why the recent handshakes with other nodes were refused. Only the endpoint
   * that owns the connections knows any.
   */
  default Map<Integer, String> getIncompatibleNodes() {
    return Map.of();
  }

  /** Returns why {@code nodeId} is refused at an address that no operator has declared. */
  static String describeAddressChange(
      int nodeId, HostPort address, @Nullable HostPort knownAddress) {
    return "it advertises %2$s instead of %3$s; if it has moved and is no copy, run `onelog node set-address %1$d %2$s`"
        .formatted(nodeId, address, knownAddress);
  }

  void addListener(PeerListener listener);

  /**
   * Sets the only filter. Without one, every message is delivered. The main loop's filter also
   * covers what other nodes send to the node's other endpoints.
   */
  void setPeerFilter(PeerFilter filter);

  /** Sets the only authorizer, for all of the node's endpoints. Call it on the main loop's. */
  default void setPeerAuthorizer(PeerAuthorizer authorizer) {
    throw new UnsupportedOperationException(getLocalEndpoint() + " owns no connections");
  }
}
