package io.onelog.session.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamDeletion.OffsetRange;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.StreamSeal;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.replication.RetentionGuard;
import io.onelog.session.CredentialChange;
import io.onelog.session.CredentialOutcome;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.session.protocol.CredentialRequest;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Storage nodes and gateways that run the production session classes on the simulator. Replication
 * is replaced by {@link InMemoryShard}, so that a test can fail over at an exact step.
 */
public final class SessionCluster {
  public static final int STORAGE_NODE_COUNT = 3;
  public static final int SHARD_COUNT = 4;
  public static final int READINGS = 1;
  public static final int COMMANDS = 2;

  /** Limits so small that a few messages reach every one of them. */
  public static final SessionConfig TINY_CONFIG =
      new SessionConfig(
          new SessionConfig.Limits(4, 1000, 4, 2, 100, 256, 512, 512, 2),
          SessionConfig.Timeouts.DEFAULT,
          new SessionConfig.Routing(64, 300, 2, 16, Duration.ofSeconds(1), Duration.ofSeconds(1)));

  /** With a {@code shardLoopCount} of 0, the shards run on the main loop. */
  public record Shape(int storageNodeCount, int shardLoopCount, int shardCount, int gatewayCount) {
    public static final Shape DEFAULT = new Shape(STORAGE_NODE_COUNT, 0, SHARD_COUNT, 2);
  }

  private static final int VOTER_COUNT = 3;

  private final Shape shape;
  private final Simulator simulator;
  private final SessionConfig config;
  private final ClusterMetadataBuilder metadata = new ClusterMetadataBuilder();
  private final MutableMetadataView latestView = new MutableMetadataView();
  private final Map<ShardId, InMemoryShard> shards = new TreeMap<>();
  private final InMemoryStreams streams = new InMemoryStreams(shards, latestView);
  private final InMemoryController controller;
  private final List<StorageNode> nodes = new ArrayList<>();
  private final List<Gateway> gateways = new ArrayList<>();
  private boolean hasEvents;

  private boolean usesNewestVersion;

  public SessionCluster() {
    this(1, SessionConfig.DEFAULT);
  }

  public SessionCluster(long seed, SessionConfig config) {
    this(seed, config, Shape.DEFAULT);
  }

  public SessionCluster(long seed, SessionConfig config, Shape shape) {
    this.shape = shape;
    metadata.addNodes(shape.storageNodeCount()).addInitialStreams(shape.shardCount());
    this.simulator = new Simulator(seed);
    this.config = config;
    this.controller =
        new InMemoryController(simulator.getNetwork(), metadata, latestView, this::publishMetadata);
    for (int nodeId = 0; nodeId < shape.storageNodeCount(); nodeId++) {
      nodes.add(new StorageNode(simulator, nodeId, config, shape, streams, controller));
    }
    Map<Integer, HostPort> voters = new TreeMap<>();
    metadata.build().getNodes().stream()
        .limit(VOTER_COUNT)
        .forEach(node -> voters.put(node.id(), new HostPort("voter", 1)));
    metadata.updateMembership(
        membership -> membership.withVoters(VoterSet.createConfigured(voters).toFounders()));
    for (int index = 0; index < shape.gatewayCount(); index++) {
      gateways.add(new Gateway(simulator, shape.storageNodeCount() + index, config, shape));
    }
    publishMetadata();
    latestView.getMetadata().getStreams().forEach(this::createShards);
    settle();
  }

  /** Returns the default configuration with another {@code keyBucketCount}. */
  public static SessionConfig createConfig(int keyBucketCount) {
    SessionConfig.Routing routing = SessionConfig.Routing.DEFAULT;
    return new SessionConfig(
        SessionConfig.Limits.DEFAULT,
        SessionConfig.Timeouts.DEFAULT,
        new SessionConfig.Routing(
            keyBucketCount,
            routing.maxReplyBytes(),
            routing.maxReadsInFlight(),
            routing.maxDirectSubscriptions(),
            routing.maxPollWait(),
            routing.cursorCheckpointInterval()));
  }

  public static MqttMessage createMessage(String topic, int qos, String payload) {
    return new MqttMessage(topic, qos, false, payload.getBytes(UTF_8), MessageProperties.NONE);
  }

  /** Lets all processes, also those that restart, use the newest formats. */
  public void activateNewestVersion() {
    usesNewestVersion = true;
    Stream.concat(nodes.stream(), gateways.stream())
        .forEach(
            member ->
                member
                    .getProcess()
                    .getEnvironment()
                    .getVersionGate()
                    .markActive(ClusterVersion.NEWEST));
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public InMemoryStreams getStreams() {
    return streams;
  }

  public Gateway getGateway(int index) {
    return gateways.get(index);
  }

  public SimulatedProcess getNodeProcess(int nodeId) {
    return nodes.get(nodeId).getProcess();
  }

  public InMemoryShard getShard(ShardId shardId) {
    return shards.get(shardId);
  }

  public InMemoryShard getSessionShard(String clientId) {
    return getShard(
        new ShardId(0, ClientIdPartitioner.getShardIndex(clientId, shape.shardCount())));
  }

  public RetentionGuard getRetentionGuard() {
    return nodes.getFirst().retentionGuard;
  }

  /** Returns the sum of a counter over all running processes. */
  public long getCount(String name, String... tags) {
    return (long) getMembers().mapToDouble(member -> member.getCount(name, tags)).sum();
  }

  /**
   * Returns how many messages, polled records, session requests or channel batches of {@code type}
   * were sent.
   */
  public long getMessageCount(Class<?> type) {
    return getMembers().mapToLong(member -> member.messageCounts.getOrDefault(type, 0L)).sum();
  }

  /** Runs long enough for every request that needs no timeout to finish. */
  public void settle() {
    simulator.runFor(Duration.ofMillis(300));
  }

  public void runForSeconds(long seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }

  public void runUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofMinutes(5));
  }

  /** Appends a message to the shard of its key, without waiting for the commit. */
  public void publish(String topic, int qos, String payload) {
    publish(createMessage(topic, qos, payload));
  }

  public void publishRetained(String topic, int qos, String payload) {
    publish(new MqttMessage(topic, qos, true, payload.getBytes(UTF_8), MessageProperties.NONE));
  }

  public void publish(MqttMessage message) {
    produce(streams.resolveShard(message), List.of(message));
  }

  /** Appends one batch to any shard, as a Kafka producer may. */
  public void produce(ShardId shardId, List<MqttMessage> messages) {
    streams.appendMessages(
        shardId, gateways.getFirst().process.getClock().getHostMillis(), messages);
  }

  /** Appends {@code message} with the timestamp -1, as a Kafka producer may. */
  public void produceWithoutTimestamp(ShardId shardId, MqttMessage message) {
    long nowMs = gateways.getFirst().process.getClock().getHostMillis();
    streams.appendMessages(shardId, -1, nowMs, List.of(message));
  }

  public void createStream(int streamId, String name, String template) {
    metadata.addStream(streamId, name, template, shape.shardCount());
    publishMetadata();
    createShards(latestView.getMetadata().getStream(streamId));
  }

  /** Activates the newest cluster version, which creates the event streams. */
  public InMemoryEvents enableEvents() {
    hasEvents = true;
    metadata
        .addStream(
            StreamKind.DELIVERY_EVENTS_ID, "onelog.deliveries", "$onelog/deliveries/{key}", 2)
        .addStream(StreamKind.PRESENCE_EVENTS_ID, "onelog.presence", "$onelog/presence/{key}", 2);
    publishMetadata();
    latestView.getMetadata().getStreams().forEach(this::createShards);
    settle();
    return streams.getEvents();
  }

  public void setEvents(int streamId, EventSetting events) {
    StreamInfo stream = latestView.getMetadata().getStream(streamId);
    metadata.putStream(stream.withConfig(stream.config().withEvents(events)));
    publishMetadata();
    settle();
  }

  public void setMessageExpiry(int streamId, long seconds) {
    StreamInfo stream = latestView.getMetadata().getStream(streamId);
    metadata.putStream(
        new StreamInfo(
            streamId,
            stream.uuid(),
            stream.name(),
            stream.config().withMessageExpirySeconds(seconds),
            stream.shards()));
    publishMetadata();
  }

  /** Makes the metadata name exactly this cluster's gateways in that role, all of them alive. */
  public void registerGateways() {
    for (int nodeId = 0; nodeId < shape.storageNodeCount(); nodeId++) {
      metadata.putNode(
          new NodeInfo(
              ClusterMetadataBuilder.createDescriptor(
                  nodeId, NodeRole.STORAGE, NodeRole.CONTROLLER),
              1,
              true));
    }
    IntStream.range(0, gateways.size()).forEach(index -> setGatewayAlive(index, true));
  }

  /** Registers gateway {@code index} in the metadata. */
  public void setGatewayAlive(int index, boolean isAlive) {
    int nodeId = shape.storageNodeCount() + index;
    metadata.putNode(
        new NodeInfo(
            ClusterMetadataBuilder.createDescriptor(nodeId, NodeRole.GATEWAY), 1, isAlive));
    publishMetadata();
  }

  public ClusterMetadata getMetadata() {
    return latestView.getMetadata();
  }

  /** Sets the heap of one storage node so that {@code share} has {@code shareBytes}. */
  public void setShareBytes(HeapShare share, long shareBytes) {
    metadata.setShareBytes(0, share, shareBytes);
    publishMetadata();
    settle();
  }

  public void changeAccess(AccessChange change) {
    metadata.changeAccess(change);
    publishMetadata();
    settle();
  }

  /** Sends {@code changes} from gateway 1, without waiting for the {@code callback}. */
  public void startCredentialChanges(
      List<CredentialChange> changes, Consumer<CredentialOutcome> callback) {
    getGateway(1).credentials.applyChanges(changes, Duration.ofSeconds(15), callback);
  }

  /** Applies {@code changes} and returns their outcome, or null after a timeout. */
  public CredentialOutcome changeCredentials(CredentialChange... changes) {
    List<CredentialOutcome> outcomes = new ArrayList<>();
    startCredentialChanges(List.of(changes), outcomes::add);
    runUntil(() -> !outcomes.isEmpty());
    settle();
    return outcomes.getFirst();
  }

  /** Sends one request with a given {@code version}, as the network may deliver a late copy. */
  public void sendCredentialRequest(String clientId, long version, CredentialChange change) {
    InMemoryShard shard = getSessionShard(clientId);
    getGateway(0)
        .messenger
        .send(
            Endpoint.ofNode(shard.leaderId),
            new CredentialRequest(
                0, shard.shardId.index(), shard.leaderEpoch, version, List.of(change)));
    settle();
  }

  /** Withholds later metadata from gateway {@code index}. */
  public void setStaleGateway(int index) {
    gateways.get(index).isMetadataStale = true;
  }

  /** Withholds later metadata from storage node {@code nodeId}, or from none if that is -1. */
  public void setStaleNode(int nodeId) {
    IntStream.range(0, nodes.size()).forEach(id -> nodes.get(id).isMetadataStale = id == nodeId);
    publishMetadata();
  }

  /** Deletes a stream whose leaders report their ends at once. */
  public void deleteStream(int streamId) {
    deleteStream(streamId, _ -> true);
  }

  /** Deletes a stream, of which only the shards that {@code hasReported} have a known end. */
  public void deleteStream(int streamId, IntPredicate hasReported) {
    boolean hasOutcomes = hasEvents && getMetadata().getStream(streamId).requestsOutcomes();
    removeStream(streamId);
    if (hasOutcomes) {
      reportEndOffsets(streamId, hasReported);
    } else {
      publishMetadata();
    }
  }

  /** As {@link #deleteStream(int)} for a stream with outcomes, but its shards remain. */
  public void sealStream(int streamId) {
    removeStream(streamId);
    metadata.putStream(
        getMetadata().getStream(streamId).withSeal(new StreamSeal(Set.of(), Set.of())));
    reportEndOffsets(streamId, _ -> true);
  }

  private void removeStream(int streamId) {
    shards
        .values()
        .forEach(
            shard -> shard.deletionOffsets.put(streamId, shard.getEndOffset(shard.entries.size())));
    metadata.removeStream(streamId);
    int deletionNumber = latestView.getMetadata().getDeletedStreamCount() + 1;
    shards.values().stream()
        .filter(shard -> shard.writable)
        .forEach(shard -> shard.deletionNumber = deletionNumber);
  }

  /** Publishes the ends of those shards of a deleted stream that {@code hasReported}. */
  public void reportEndOffsets(int streamId, IntPredicate hasReported) {
    metadata.setOffsetRanges(
        streamId,
        shards.values().stream()
            .filter(shard -> shard.shardId.streamId() == streamId)
            .map(
                shard ->
                    new OffsetRange(
                        0,
                        hasReported.test(shard.shardId.index())
                            ? shard.getEndOffset(shard.entries.size())
                            : OffsetRange.PENDING))
            .toList());
    publishMetadata();
  }

  public void skipStreamId() {
    metadata.skipStreamId();
    publishMetadata();
  }

  /** Doubles the shard count of a stream with MQTT topics, without a split's hand-offs. */
  public void growStream(int streamId, String template) {
    StreamInfo stream = getMetadata().getStream(streamId);
    int shardCount = 2 * stream.getShardCount();
    List<ShardInfo> grown =
        new ArrayList<>(
            metadata
                .addStream(streamId, stream.name(), template, shardCount)
                .build()
                .getStream(streamId)
                .shards());
    Collections.copy(grown, stream.shards());
    List<GrowthStep> steps = new ArrayList<>(stream.growthSteps());
    steps.add(new GrowthStep(stream.getShardCount(), shardCount, List.of(), Map.of(), Set.of()));
    metadata.putStream(stream.withShards(grown).withGrowth(steps, null));
    publishMetadata();
    createShards(getMetadata().getStream(streamId));
  }

  /** Doubles the shard count of a stream without MQTT topics. */
  public void addShards(int streamId) {
    StreamInfo stream = latestView.getMetadata().getStream(streamId);
    metadata.addStream(streamId, stream.name(), "none", 2 * stream.getShardCount());
    publishMetadata();
    createShards(latestView.getMetadata().getStream(streamId));
  }

  /** Moves the leadership of {@code shard}, keeping {@code keptCount} uncommitted entries. */
  public void failOver(InMemoryShard shard, int keptCount) {
    changeLeader(shard, keptCount);
    publishMetadata();
  }

  /** As {@link #failOver}, but a stream shard too loses its other uncommitted entries. */
  public void failOverWithTruncation(InMemoryShard shard, int keptCount) {
    electNextNode(shard, keptCount);
    publishMetadata();
  }

  /**
   * Loses the entries of {@code shard} after {@code entryCount}, as an operator's acceptance does.
   */
  public void acceptLoss(InMemoryShard shard, int entryCount) {
    shard.rollBackLog(entryCount);
    shard.leaderEpoch += ShardInfo.LOSS_EPOCH_STEP;
    metadata.updateShard(shard.shardId, info -> info.withSkippedEpochs(ShardInfo.LOSS_EPOCH_STEP));
    failOver(shard, 0);
  }

  /** Starts an election for {@code shard} in the metadata, which {@link #failOver} completes. */
  public void startElection(InMemoryShard shard) {
    metadata.updateShard(shard.shardId, info -> info.withElection(-1, -1));
    publishMetadata();
  }

  /** Separates one storage node from every other process. */
  public void isolateNode(int nodeId) {
    simulator
        .getNetwork()
        .partition(
            List.of("host" + nodeId),
            IntStream.range(0, nodes.size() + gateways.size())
                .filter(id -> id != nodeId)
                .mapToObj(id -> "host" + id)
                .toList());
  }

  /** Returns a client id whose session shard {@code nodeId} leads. */
  public String findClientIdOnNode(int nodeId) {
    return IntStream.range(0, 100)
        .mapToObj(index -> "client" + index)
        .filter(clientId -> getSessionShard(clientId).leaderId == nodeId)
        .findFirst()
        .orElseThrow();
  }

  /** Crashes a storage node, moves its leaderships, and starts it again as a follower. */
  public void restartNode(int nodeId) {
    nodes.get(nodeId).process.crash();
    shards.values().forEach(shard -> shard.replicas.remove(nodeId));
    for (InMemoryShard shard : shards.values()) {
      if (shard.leaderId == nodeId) {
        changeLeader(shard, simulator.getRandom().nextInt(shard.getUncommittedCount() + 1));
      }
    }
    nodes.set(nodeId, new StorageNode(simulator, nodeId, config, shape, streams, controller));
    if (usesNewestVersion) {
      activateNewestVersion();
    }
    publishMetadata();
    shards.values().forEach(nodes.get(nodeId)::addReplica);
  }

  /** Crashes a gateway and starts a new process with the same endpoint. */
  public ClusterClock getClock(int nodeId) {
    return nodes.get(nodeId).getProcess().getClock();
  }

  public void restartGateway(int index) {
    gateways.get(index).process.crash();
    gateways.set(index, new Gateway(simulator, shape.storageNodeCount() + index, config, shape));
    if (usesNewestVersion) {
      activateNewestVersion();
    }
    publishMetadata();
  }

  private void changeLeader(InMemoryShard shard, int keptCount) {
    // Published records count as acknowledged, so a stream shard keeps them all.
    electNextNode(shard, shard.shardId.streamId() == 0 ? keptCount : shard.getUncommittedCount());
  }

  private void electNextNode(InMemoryShard shard, int keptCount) {
    int newLeaderId = (shard.leaderId + 1) % shape.storageNodeCount();
    shard.changeLeader(newLeaderId, keptCount);
    metadata.updateShard(shard.shardId, info -> info.withElection(-1, -1).withLeader(newLeaderId));
  }

  private void createShards(StreamInfo stream) {
    for (int index = 0; index < stream.getShardCount(); index++) {
      ShardId shardId = new ShardId(stream.id(), index);
      if (shards.containsKey(shardId)) {
        continue;
      }
      InMemoryShard shard =
          new InMemoryShard(
              simulator,
              shardId,
              stream.config().template(),
              stream.shards().get(index).leaderId());
      shards.put(shardId, shard);
      stream.shards().get(index).replicas().stream()
          .sorted()
          .forEach(nodeId -> nodes.get(nodeId).addReplica(shard));
    }
  }

  private void publishMetadata() {
    ClusterMetadata image = metadata.build();
    latestView.publish(image);
    if (hasEvents) {
      getMembers()
          .forEach(
              member ->
                  member
                      .process
                      .getEnvironment()
                      .getVersionGate()
                      .markActive(ClusterVersion.NEWEST));
    }
    getMembers()
        .filter(member -> !member.isMetadataStale)
        .forEach(member -> member.process.execute(() -> member.metadataView.publish(image)));
  }

  private Stream<ClusterMember> getMembers() {
    return Stream.concat(nodes.stream(), gateways.stream());
  }
}
