package io.onelog.metadata.testing;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.IdentifierSkip;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.UpgradeState;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.capacity.HeapShare;
import io.onelog.metadata.state.AccessEditor;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;

/**
 * Builds {@link ClusterMetadata} images for tests that run without a controller. It may be changed
 * and built repeatedly; each image has a higher version.
 */
public final class ClusterMetadataBuilder {
  private static final int REPLICATION_FACTOR = 3;

  private final SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
  private final SortedMap<Integer, StreamInfo> streams = new TreeMap<>();
  private final List<StreamDeletion> deletions = new ArrayList<>();
  private final List<IdentifierSkip> identifierSkips = new ArrayList<>();
  private int commitQuorum = ClusterMetadata.DEFAULT_COMMIT_QUORUM;
  private AccessControl accessControl = AccessControl.INITIAL;

  private ClusterMembership membership = ClusterMembership.EMPTY;
  private long version;
  private int nextStreamId;
  private ReaderState readers = ReaderState.EMPTY;

  /** Returns a descriptor with the host {@code node<ID>} and the standard ports. */
  public static NodeDescriptor createDescriptor(int nodeId, NodeRole... roles) {
    String host = "node" + nodeId;
    return new NodeDescriptor(
        nodeId,
        List.of(roles),
        "",
        new HostPort(host, 7000),
        new HostPort(host, 9092),
        new HostPort(host, 1883),
        new HostPort(host, 8080));
  }

  /** Adds live nodes 0 to {@code count - 1} with all roles, in incarnation 1. */
  public ClusterMetadataBuilder addNodes(int count) {
    for (int nodeId = 0; nodeId < count; nodeId++) {
      putNode(new NodeInfo(createDescriptor(nodeId, NodeRole.values()), 1, true));
    }
    return this;
  }

  /** Adds a live storage node in each of {@code racks}, with ids from 0. */
  public ClusterMetadataBuilder addNodesInRacks(String... racks) {
    for (int nodeId = 0; nodeId < racks.length; nodeId++) {
      putNode(
          new NodeInfo(
              new NodeDescriptor(
                  nodeId,
                  List.of(NodeRole.STORAGE),
                  racks[nodeId],
                  new HostPort("host", 1),
                  null,
                  null,
                  null),
              1,
              true));
    }
    return this;
  }

  public ClusterMetadataBuilder putNode(NodeInfo node) {
    nodes.put(node.id(), node);
    return this;
  }

  public ClusterMetadataBuilder updateNode(int nodeId, UnaryOperator<NodeInfo> update) {
    return putNode(update.apply(requireNonNull(nodes.get(nodeId))));
  }

  /** Gives {@code nodeId} the heap in which {@code share} has {@code shareBytes}. */
  public ClusterMetadataBuilder setShareBytes(int nodeId, HeapShare share, long shareBytes) {
    return updateNode(
        nodeId,
        node ->
            new NodeInfo(
                node.descriptor().withHeapBytes(share.computeRequiredHeapBytes(shareBytes)),
                node.incarnation(),
                node.alive()));
  }

  /** Adds the session stream (id 0), readings (1), commands (2) and mqtt (3). */
  public ClusterMetadataBuilder addInitialStreams(int shardCount) {
    return addStream(0, "__sessions", "$sessions/{key}", shardCount)
        .addStream(1, "readings", "devices/{key}/readings/#", shardCount)
        .addStream(2, "commands", "devices/{key}/commands/#", shardCount)
        .addStream(3, "mqtt", "#", shardCount);
  }

  /** Adds a stream whose shard {@code i} is led in epoch 1 by the i-th storage node, cyclically. */
  public ClusterMetadataBuilder addStream(
      int streamId, String name, String template, int shardCount) {
    List<Integer> nodeIds =
        nodes.values().stream()
            .filter(node -> node.hasRole(NodeRole.STORAGE))
            .map(NodeInfo::id)
            .toList();
    List<ShardInfo> shards = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      List<Integer> rotated = new ArrayList<>(nodeIds);
      Collections.rotate(rotated, -index);
      List<Integer> replicas = rotated.subList(0, Math.min(REPLICATION_FACTOR, rotated.size()));
      shards.add(new ShardInfo(replicas, replicas.getFirst(), 1, replicas, List.of(), 0));
    }
    StreamConfig config =
        StreamConfig.createDefault(name).withTemplate(TopicTemplate.parse(template));
    return putStream(new StreamInfo(streamId, new UUID(1, streamId), name, config, shards));
  }

  public ClusterMetadataBuilder putStream(StreamInfo stream) {
    streams.put(stream.id(), stream);
    if (!StreamKind.isReservedId(stream.id())) {
      nextStreamId = Math.max(nextStreamId, stream.id() + 1);
    }
    return this;
  }

  public ClusterMetadataBuilder removeStream(int streamId) {
    StreamInfo stream = streams.remove(streamId);
    if (stream != null && !stream.config().template().equals(TopicTemplate.NONE)) {
      deletions.add(
          new StreamDeletion(
              nextStreamId - streams.headMap(StreamKind.FIRST_RESERVED_ID).size(),
              streamId,
              stream.config().template(),
              null));
    }
    return this;
  }

  /** Sets the {@link StreamDeletion#offsetRanges} of the deleted stream {@code streamId}. */
  public ClusterMetadataBuilder setOffsetRanges(
      int streamId, List<StreamDeletion.OffsetRange> ranges) {
    deletions.replaceAll(
        each -> each.streamId() == streamId ? each.withOffsetRanges(ranges) : each);
    return this;
  }

  /** Skips the next stream id, as the controller does after an accepted loss. */
  public ClusterMetadataBuilder skipStreamId() {
    identifierSkips.add(new IdentifierSkip(nextStreamId, ++nextStreamId, 0));
    return this;
  }

  /** Replaces one shard, for example with {@code shard.withElection(-1, -1).withLeader(2)}. */
  public ClusterMetadataBuilder updateShard(ShardId shardId, UnaryOperator<ShardInfo> update) {
    StreamInfo stream = requireNonNull(streams.get(shardId.streamId()));
    List<ShardInfo> shards = new ArrayList<>(stream.shards());
    shards.set(shardId.index(), update.apply(shards.get(shardId.index())));
    return putStream(stream.withShards(shards));
  }

  public ClusterMetadataBuilder setCommitQuorum(int quorum) {
    commitQuorum = quorum;
    return this;
  }

  /** Applies {@code change}, which must be accepted. */
  public ClusterMetadataBuilder changeAccess(AccessChange change) {
    CommandResult result =
        AccessEditor.applyChange(accessControl, change, true, changed -> accessControl = changed);
    if (!result.isOk()) {
      throw new IllegalArgumentException(result.message());
    }

    return this;
  }

  public ClusterMetadataBuilder activateNewestVersion() {
    UpgradeState upgrade = UpgradeState.ofActiveVersion(ClusterVersion.NEWEST.getNumber());
    return updateMembership(current -> current.withUpgrade(upgrade));
  }

  public ClusterMetadataBuilder updateMembership(UnaryOperator<ClusterMembership> update) {
    membership = update.apply(membership);
    return this;
  }

  public ClusterMetadataBuilder updateReaders(UnaryOperator<ReaderState> update) {
    readers = update.apply(readers);
    return this;
  }

  public ClusterMetadata build() {
    return new ClusterMetadata(
        ++version,
        "test-cluster",
        0,
        commitQuorum,
        nextStreamId,
        accessControl,
        membership,
        nodes.values(),
        streams.values(),
        readers,
        deletions,
        identifierSkips);
  }
}
