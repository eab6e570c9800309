package io.onelog.metadata;

import io.onelog.core.ShardId;
import io.onelog.metadata.access.AccessControl;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An immutable image of the cluster's nodes and streams, safe to share between threads.
 *
 * <p>Successive images share the {@link NodeInfo}, {@link StreamInfo} and {@link ShardInfo} objects
 * that did not change, except after a controller failover or a reconnection. An image may skip
 * intermediate states, such as the leaderless phase of an election.
 *
 * <p>A {@linkplain StreamSeal sealed} stream counts as deleted. Only the methods for stored streams
 * and for shards include it, because its remaining shards are replicated like any other.
 */
public final class ClusterMetadata {
  public static final int DEFAULT_COMMIT_QUORUM = 2;

  /** The image of a node that has not registered yet. */
  public static final ClusterMetadata EMPTY =
      new ClusterMetadata(
          0,
          "",
          ShardInfo.NO_NODE,
          DEFAULT_COMMIT_QUORUM,
          0,
          AccessControl.INITIAL,
          ClusterMembership.EMPTY,
          List.of(),
          List.of(),
          ReaderState.EMPTY,
          List.of(),
          List.of());

  private final long version;
  private final String clusterId;
  private final int controllerId;
  private final int commitQuorum;
  private final int nextStreamId;
  private final int maxRecordBytes;
  private final AccessControl accessControl;
  private final ClusterMembership membership;
  private final ReaderState readers;
  private final int catchAllStreamId;
  private final int deletedStreamCount;
  private final List<NodeInfo> nodes;
  private final List<StreamInfo> streams;
  private final List<StreamInfo> storedStreams;
  private final List<StreamInfo> sealedStreams;
  private final List<StreamDeletion> recentDeletions;
  private final List<IdentifierSkip> identifierSkips;
  private final List<Integer> deletedBuiltInStreamIds;
  private final Int2ObjectHashMap<NodeInfo> nodesById = new Int2ObjectHashMap<>();
  private final Int2ObjectHashMap<StreamInfo> streamsById = new Int2ObjectHashMap<>();
  private final Map<String, StreamInfo> clientStreamsByName = new HashMap<>();
  private final Map<UUID, StreamInfo> clientStreamsByUuid = new HashMap<>();

  public ClusterMetadata(
      long version,
      String clusterId,
      int controllerId,
      int commitQuorum,
      int nextStreamId,
      AccessControl accessControl,
      ClusterMembership membership,
      Collection<NodeInfo> nodes,
      Collection<StreamInfo> streams,
      ReaderState readers,
      List<StreamDeletion> recentDeletions,
      List<IdentifierSkip> identifierSkips) {
    this.identifierSkips = List.copyOf(identifierSkips);
    this.recentDeletions = List.copyOf(recentDeletions);
    this.version = version;
    this.readers = readers;
    this.clusterId = clusterId;
    this.controllerId = controllerId;
    this.commitQuorum = commitQuorum;
    this.nextStreamId = nextStreamId;
    this.accessControl = accessControl;
    this.membership = membership;
    this.nodes = nodes.stream().sorted(Comparator.comparingInt(NodeInfo::id)).toList();
    this.storedStreams = streams.stream().sorted(Comparator.comparingInt(StreamInfo::id)).toList();
    this.sealedStreams = storedStreams.stream().filter(StreamInfo::isSealed).toList();
    this.streams =
        sealedStreams.isEmpty()
            ? storedStreams
            : storedStreams.stream().filter(stream -> !stream.isSealed()).toList();
    this.maxRecordBytes =
        nodes.stream()
            .mapToInt(node -> node.descriptor().maxRecordBytes())
            .filter(bytes -> bytes > 0)
            .min()
            .orElse(Integer.MAX_VALUE);
    for (NodeInfo node : nodes) {
      nodesById.put(node.id(), node);
    }
    for (StreamInfo stream : streams) {
      streamsById.put(stream.id(), stream);
      if (!stream.isInternal() && !stream.isSealed()) {
        clientStreamsByName.put(stream.name(), stream);
        clientStreamsByUuid.put(stream.uuid(), stream);
      }
    }
    catchAllStreamId =
        this.streams.stream()
            .filter(stream -> stream.config().template().isCatchAll())
            .mapToInt(StreamInfo::id)
            .findFirst()
            .orElse(0);
    deletedStreamCount =
        nextStreamId
            - (int)
                this.streams.stream()
                    .filter(stream -> !StreamKind.isReservedId(stream.id()))
                    .count();
    deletedBuiltInStreamIds =
        IntStream.range(StreamInfo.SESSION_STREAM_ID + 1, catchAllStreamId)
            .filter(id -> getStream(id) == null)
            .boxed()
            .toList();
  }

  /** Returns a number that increases with each change and is comparable between nodes. */
  public long getVersion() {
    return version;
  }

  public String getClusterId() {
    return clusterId;
  }

  /** Returns the last known leader of the controller, or {@link ShardInfo#NO_NODE}. */
  public int getControllerId() {
    return controllerId;
  }

  /** Returns the configured Q. A value at or above the ISR's size means all of the ISR. */
  public int getCommitQuorum() {
    return commitQuorum;
  }

  /**
   * Returns the fewest ISR members that may hold a commit. An identifier skip adds members that
   * lack the commits of a smaller ISR.
   */
  public int getMinCommitQuorum() {
    return identifierSkips.isEmpty() ? commitQuorum : ShardInfo.MIN_ISR_SIZE;
  }

  /** Returns the largest encoded key, value and headers that every storage node can store. */
  public int getMaxRecordBytes() {
    return maxRecordBytes;
  }

  /**
   * Returns the longest time for which a node trusts its image after a heartbeat, and at least
   * {@code localLease}.
   */
  public Duration getLongestLease(Duration localLease) {
    long leaseMs = localLease.toMillis();
    for (NodeInfo node : nodes) {
      leaseMs = Math.max(leaseMs, node.descriptor().build().leaseMs());
    }
    return Duration.ofMillis(leaseMs);
  }

  public ClusterMembership getMembership() {
    return membership;
  }

  /** Returns the nodes that have {@code role} and are not draining, dead ones included. */
  public List<NodeInfo> getActiveNodes(NodeRole role) {
    return nodes.stream()
        .filter(node -> node.hasRole(role) && !membership.isDraining(node.id()))
        .toList();
  }

  /** Returns every node that has registered and has not been removed, by ascending id. */
  public List<NodeInfo> getNodes() {
    return nodes;
  }

  /** Returns the nodes that are alive and have {@code role}, by ascending id. */
  public List<NodeInfo> getLiveNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.alive() && node.hasRole(role)).toList();
  }

  public @Nullable NodeInfo getNode(int nodeId) {
    return nodesById.get(nodeId);
  }

  /** Returns the members of the in-sync set of {@code shard} that are alive and have their data. */
  public List<Integer> listLiveInSyncReplicas(ShardInfo shard) {
    return shard.isr().stream().filter(id -> isAlive(id) && shard.isIntactIsrMember(id)).toList();
  }

  public boolean isAlive(int nodeId) {
    NodeInfo node = getNode(nodeId);
    return node != null && node.alive();
  }

  /** Returns the current incarnation of {@code nodeId}, or 0 if it has never registered. */
  public long getIncarnation(int nodeId) {
    NodeInfo node = getNode(nodeId);
    return node == null ? 0 : node.incarnation();
  }

  /** Returns all streams by ascending id, the internal one included. */
  public List<StreamInfo> getStreams() {
    return streams;
  }

  public @Nullable StreamInfo getStream(int streamId) {
    StreamInfo stream = streamsById.get(streamId);
    return stream == null || stream.isSealed() ? null : stream;
  }

  /** Returns the streams that have shards, sealed or not, by ascending id. */
  public List<StreamInfo> getStoredStreams() {
    return storedStreams;
  }

  /** Returns the stream with {@code streamId}, sealed or not. */
  public @Nullable StreamInfo getStoredStream(int streamId) {
    return streamsById.get(streamId);
  }

  /** See {@link StreamSeal#unsavedShardIndexes}. */
  public boolean awaitsLastBackup(ShardId shardId) {
    StreamInfo stream = getStoredStream(shardId.streamId());
    return stream != null && stream.awaitsLastBackup(shardId.index());
  }

  public List<StreamInfo> getSealedStreams() {
    return sealedStreams;
  }

  /** Returns the offset that stands for every lower position in {@code shardId}. */
  public long getBaseOffset(ShardId shardId) {
    StreamInfo stream = getStoredStream(shardId.streamId());
    return stream == null ? 0 : stream.getBaseOffset(shardId.index()).offset();
  }

  public ReaderState getReaders() {
    return readers;
  }

  /** Returns 0 until the initial streams are created. */
  public int getCatchAllStreamId() {
    return catchAllStreamId;
  }

  /** Returns the users and access rules. */
  public AccessControl getAccessControl() {
    return accessControl;
  }

  /** Returns the id that the next stream of a client gets. */
  public int getNextStreamId() {
    return nextStreamId;
  }

  /** Returns whether the stream existed and is gone, as opposed to being newer than this image. */
  public boolean isStreamDeleted(int streamId) {
    return streamId < nextStreamId && getStream(streamId) == null;
  }

  /**
   * Returns the ascending ids of the deleted streams that were older than the catch-all stream,
   * which had none of their topics before.
   */
  public List<Integer> getDeletedBuiltInStreamIds() {
    return deletedBuiltInStreamIds;
  }

  /** Returns the latest deletions of streams with MQTT topics, oldest first. */
  public List<StreamDeletion> getRecentDeletions() {
    return recentDeletions;
  }

  /**
   * Returns whether the stream's deletion is recent and has {@link StreamDeletion#offsetRanges}.
   */
  public boolean isDeletedWithOutcomes(int streamId) {
    return isStreamDeleted(streamId)
        && recentDeletions.stream()
            .anyMatch(each -> each.streamId() == streamId && each.offsetRanges() != null);
  }

  /**
   * Returns the skips after losses in the controller, oldest first. Their stream ids count as
   * {@linkplain #isStreamDeleted deleted}, but may belong to a stream whose creation the controller
   * has lost.
   */
  public List<IdentifierSkip> getIdentifierSkips() {
    return identifierSkips;
  }

  /** Returns the backup from which this cluster was formed, or null. */
  public @Nullable RestorePoint getRestorePoint() {
    return identifierSkips.reversed().stream()
        .map(IdentifierSkip::restorePoint)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** Returns the least offset of a record that is written to this cluster. */
  public long getFirstUnusedOffset() {
    RestorePoint point = getRestorePoint();
    return point == null ? 0 : point.firstOffset();
  }

  public boolean isStreamIdSkipped(int streamId) {
    return isStreamDeleted(streamId)
        && identifierSkips.stream().anyMatch(skip -> skip.containsStreamId(streamId));
  }

  /** Returns how many streams have ever been deleted. */
  public int getDeletedStreamCount() {
    return deletedStreamCount;
  }

  /** Returns the stream called {@code name}; never the internal stream. */
  public @Nullable StreamInfo getStreamByName(String name) {
    return clientStreamsByName.get(name);
  }

  /** Returns the stream with the Kafka topic id {@code uuid}; never the internal stream. */
  public @Nullable StreamInfo getStreamByUuid(UUID uuid) {
    return clientStreamsByUuid.get(uuid);
  }

  /** Returns the internal session stream, or null until the initial streams are created. */
  public @Nullable StreamInfo getSessionStream() {
    return getStream(StreamInfo.SESSION_STREAM_ID);
  }

  /** Returns the event stream that owns the MQTT {@code topic}, whatever other template fits it. */
  public @Nullable StreamInfo findEventStreamForTopic(String topic) {
    for (StreamInfo stream : streams.reversed()) {
      if (!StreamKind.isReservedId(stream.id())) {
        break;
      }
      if (stream.holdsEvents() && stream.config().template().matches(topic)) {
        return stream;
      }
    }
    return null;
  }

  /** Returns the stream that owns the MQTT {@code topic}, in time linear in the stream count. */
  public @Nullable StreamInfo findStreamForTopic(String topic) {
    StreamInfo eventStream = findEventStreamForTopic(topic);
    if (eventStream != null) {
      return eventStream;
    }
    StreamInfo catchAll = null;
    for (StreamInfo stream : streams) {
      TopicTemplate template = stream.config().template();
      if (template.isCatchAll()) {
        catchAll = stream;
      } else if (!stream.isInternal() && template.matches(topic)) {
        return stream;
      }
    }
    return catchAll;
  }

  public @Nullable ShardInfo getShard(ShardId shardId) {
    StreamInfo stream = getStoredStream(shardId.streamId());
    return stream == null ? null : stream.getShard(shardId.index());
  }

  /** Returns the leader, or {@link ShardInfo#NO_NODE} if the shard has none or does not exist. */
  public int getLeaderId(ShardId shardId) {
    ShardInfo shard = getShard(shardId);
    return shard == null ? ShardInfo.NO_NODE : shard.leaderId();
  }

  /**
   * Returns the number of shards with a replica on {@code nodeId}, in time linear in all shards.
   */
  public long countReplicasOn(int nodeId) {
    return streamShards().filter(shard -> shard.replicas().contains(nodeId)).count();
  }

  /**
   * Returns the ascending ids of the streams that were created, changed or deleted since {@code
   * base}. A stream that both images share costs one comparison of references.
   */
  public List<Integer> listChangedStreamIds(ClusterMetadata base) {
    List<Integer> streamIds = new ArrayList<>();
    int index = 0;
    for (StreamInfo previous : base.streams) {
      if (index < streams.size() && Objects.equals(streams.get(index), previous)) {
        index++;
        continue;
      }
      for (; index < streams.size() && streams.get(index).id() < previous.id(); index++) {
        streamIds.add(streams.get(index).id());
      }
      StreamInfo current = getStream(previous.id());
      index += current == null ? 0 : 1;
      if (!previous.equals(current)) {
        streamIds.add(previous.id());
      }
    }
    streams.subList(index, streams.size()).forEach(stream -> streamIds.add(stream.id()));
    return streamIds;
  }

  public Stream<ShardInfo> streamShards() {
    return storedStreams.stream()
        .flatMap(stream -> stream.shards().stream())
        .filter(shard -> !shard.isRemoved());
  }

  /** Visits every shard by ascending stream id and index. */
  public void forEachShard(BiConsumer<ShardId, ShardInfo> visitor) {
    storedStreams.forEach(stream -> stream.forEachShard(visitor));
  }

  /**
   * Returns {@link #getRestorePoint}, or null if the stream's latest restore followed its deletion.
   */
  public @Nullable RestorePoint findRestorePoint(int streamId) {
    StreamInfo stream = getStoredStream(streamId);
    return stream != null && !stream.gaps().isEmpty() && stream.gaps().getLast().followsDeletion()
        ? null
        : getRestorePoint();
  }
}
