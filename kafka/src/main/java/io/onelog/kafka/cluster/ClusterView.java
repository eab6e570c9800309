package io.onelog.kafka.cluster;

import io.onelog.core.ShardId;
import io.onelog.core.loop.EventLoop;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.metadata.Command;
import io.onelog.metadata.GroupOrder;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Tells which nodes are brokers, and whether this node has lost contact with the controller. The
 * main loop and each shard loop have an instance.
 */
public final class ClusterView extends TopicDirectory {
  private final EventLoop loop;
  private final Messenger messenger;
  private final MetadataClient client;

  private final long isolationTimeoutNanos;
  private final AtomicLong lastContactNanos;
  private volatile boolean wasIsolated;

  /**
   * Creates a view whose owner calls {@link #checkControllerContact} periodically.
   *
   * @param readableView the images of {@code client}, or a saved one until this boot has registered
   * @param isolationTimeout longer than an election of the controller's leader takes
   */
  public ClusterView(
      EventLoop loop,
      Messenger messenger,
      MetadataClient client,
      MetadataView readableView,
      Duration isolationTimeout) {
    this(
        loop,
        messenger,
        client,
        readableView,
        isolationTimeout.toNanos(),
        new AtomicLong(loop.getMonotonicNanos()));
  }

  private ClusterView(
      EventLoop loop,
      Messenger messenger,
      MetadataClient client,
      MetadataView readableView,
      long isolationTimeoutNanos,
      AtomicLong lastContactNanos) {
    super(readableView);
    this.loop = loop;
    this.messenger = messenger;
    this.client = client;
    this.isolationTimeoutNanos = isolationTimeoutNanos;
    this.lastContactNanos = lastContactNanos;
    this.wasIsolated = true;
  }

  /** Creates the view of another loop, which relies on this view's checks of the controller. */
  public ClusterView createLoopView(
      EventLoop otherLoop,
      Messenger loopMessenger,
      MetadataClient loopClient,
      MetadataView loopView) {
    return new ClusterView(
        otherLoop, loopMessenger, loopClient, loopView, isolationTimeoutNanos, lastContactNanos);
  }

  public static Uuid getTopicId(StreamInfo stream) {
    return new Uuid(
        stream.uuid().getMostSignificantBits(), stream.uuid().getLeastSignificantBits());
  }

  public EventLoop getLoop() {
    return loop;
  }

  public MetadataClient getClient() {
    return client;
  }

  public int getNodeId() {
    return client.getNodeId();
  }

  /** Returns whether this boot has registered. Until then it knows no group and no end of a log. */
  public boolean isRegistered() {
    return client.getIncarnation() > 0;
  }

  /** See {@link GroupOrder#mustWait}. Before this boot has registered, every group may have to. */
  public boolean mustWaitForParent(ShardId shardId, long offset, boolean isReadCommitted) {
    StreamInfo stream = getMetadata().getStream(shardId.streamId());
    return stream != null
        && GroupOrder.isReservedOffset(stream, shardId.index(), offset)
        && (!isRegistered()
            || GroupOrder.mustWait(
                client.getGroups(), stream, shardId.index(), offset, isReadCommitted));
  }

  /**
   * See {@link GroupOrder#findEarliestOffset}. Before this boot has registered, any reserved offset
   * may be a group's.
   */
  public long findEarliestOffset(StreamInfo stream, int shardIndex) {
    return isRegistered()
        ? GroupOrder.findEarliestOffset(client.getGroups(), stream, shardIndex)
        : stream.getBaseOffset(shardIndex).offset() - GrowthStep.RESERVED_OFFSET_COUNT;
  }

  public void checkControllerContact() {
    if (client.isControllerReachable()) {
      lastContactNanos.set(loop.getMonotonicNanos());
    } else {
      // isStopped needs connection attempts, and heartbeats cause them only for voters.
      getMetadata().getNodes().stream()
          .filter(node -> node.hasRole(NodeRole.STORAGE))
          .forEach(node -> messenger.probeNode(node.id(), node.descriptor().clusterAddress()));
    }
    wasIsolated = isIsolated();
  }

  /** Returns {@link #isIsolated} as of the last check of the controller, on any loop. */
  public boolean wasIsolated() {
    return wasIsolated;
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /**
   * Sets the handler of a request from other nodes. Until this boot has registered it drops them,
   * since its disk may lack the cluster version of the answer. The senders notice the registration
   * by the new incarnation.
   */
  public <M extends Message> void registerRequestHandler(
      Class<M> type, BiConsumer<Endpoint, M> handler) {
    messenger.register(
        type,
        (sender, message) -> {
          if (isRegistered()) {
            handler.accept(sender, message);
          }
        });
  }

  /**
   * Returns whether {@code nodeId} is this node or is connected, and otherwise tries to connect.
   */
  public boolean ensureConnected(int nodeId) {
    if (nodeId == getNodeId() || messenger.isConnected(nodeId)) {
      return true;
    }
    NodeInfo node = getMetadata().getNode(nodeId);
    if (node != null) {
      messenger.probeNode(nodeId, node.descriptor().clusterAddress());
    }
    return false;
  }

  /** Returns whether the host of {@code nodeId} reports that its process is not running. */
  boolean isStopped(int nodeId) {
    return messenger.isRefusingConnections(Endpoint.ofNode(nodeId));
  }

  boolean isConnected(int nodeId) {
    return messenger.isConnected(nodeId);
  }

  /**
   * Returns whether the controller has been unreachable for the isolation timeout. This node cannot
   * tell whether it is the last survivor or is cut off from a majority that carries on.
   */
  public boolean isIsolated() {
    return !client.isControllerReachable()
        && (!isRegistered()
            || loop.getMonotonicNanos() - lastContactNanos.get() >= isolationTimeoutNanos);
  }

  /**
   * Passes to {@code callback} whether the local images include every change that was committed
   * before this call. An isolated node passes false at once.
   */
  public void synchronizeMetadata(Consumer<Boolean> callback) {
    if (isIsolated()) {
      callback.accept(false);
    } else {
      client.submit(new Command.Barrier(), result -> callback.accept(result.isOk()));
    }
  }

  /**
   * Returns whether another node may have confirmed a stream or a setting that the local image
   * lacks.
   */
  public boolean mayLackStream() {
    return isIsolated() || !client.isUpToDate();
  }

  /** Returns the live storage nodes, or all of them while this node cannot tell which are live. */
  public List<Broker> getBrokers() {
    boolean isolated = isIsolated();
    return getMetadata().getNodes().stream()
        .filter(node -> isolated || node.alive())
        .map(Broker::fromNode)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Picks the node that an isolated node names in its own stead. A client that can reach that node
   * learns the majority's metadata there; a client that cannot asks again and comes back. The
   * result is a stopped node only if all others are stopped.
   */
  public int pickOtherBrokerId() {
    List<Broker> others =
        getBrokers().stream().filter(broker -> broker.id() != getNodeId()).toList();
    List<Broker> running = others.stream().filter(broker -> !isStopped(broker.id())).toList();
    List<Broker> candidates = running.isEmpty() ? others : running;
    return candidates.isEmpty()
        ? getNodeId()
        : candidates.get(loop.getRandom().nextInt(candidates.size())).id();
  }

  /** As {@link #getBrokers()}, with the ports of the site of {@code request}. */
  public List<Broker> getBrokers(KafkaRequest request) {
    SiteView site = findSiteView(request);
    return site == null
        ? getBrokers()
        : getBrokers().stream()
            .map(broker -> site.findBroker(broker.id()))
            .filter(Objects::nonNull)
            .toList();
  }

  /**
   * Returns the broker through which the client of {@code request} reaches {@code broker}. An
   * isolated node forwards nothing, so it only replaces the port.
   *
   * @param hash selects among several
   */
  public @Nullable Broker translateBroker(KafkaRequest request, Broker broker, int hash) {
    SiteView site = findSiteView(request);
    return site == null
        ? broker
        : site.findBroker(isIsolated() ? broker.id() : site.selectNodeId(broker.id(), hash));
  }

  public @Nullable Broker findBroker(int nodeId) {
    NodeInfo node = getMetadata().getNode(nodeId);
    return node == null ? null : Broker.fromNode(node);
  }
}
