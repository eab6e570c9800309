package io.onelog.metadata.protocol;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.IdentifierSkip;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessControl;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two {@link ClusterMetadata} images.
 *
 * @param accessControl all users and rules, or null if they did not change
 * @param membership null if it did not change. It names the removed nodes.
 * @param nodes the new and changed nodes
 * @param streams the new streams, and those in which more than shards changed
 * @param shards the changed shards of the other streams
 * @param readers null if it did not change
 * @param recentDeletions null if they did not change
 * @param identifierSkips all those of the target
 */
public record MetadataDelta(
    long version,
    String clusterId,
    int commitQuorum,
    int nextStreamId,
    @Nullable AccessControl accessControl,
    @Nullable ClusterMembership membership,
    List<NodeInfo> nodes,
    List<StreamInfo> streams,
    Map<ShardId, ShardInfo> shards,
    List<Integer> deletedStreamIds,
    @AddedIn(formatVersion = 6) @Nullable ReaderState readers,
    @AddedIn(formatVersion = 5) @Nullable List<StreamDeletion> recentDeletions,
    @AddedIn(formatVersion = 5) List<IdentifierSkip> identifierSkips) {

  /** Returns the delta that turns {@code base} into {@code target}. */
  public static MetadataDelta between(ClusterMetadata base, ClusterMetadata target) {
    List<StreamInfo> streams = new ArrayList<>();
    Map<ShardId, ShardInfo> shards = new LinkedHashMap<>();
    for (StreamInfo stream : target.getStoredStreams()) {
      StreamInfo previous = base.getStoredStream(stream.id());
      if (Objects.equals(stream, previous)) {
        continue;
      }
      if (previous == null
          || !previous.config().equals(stream.config())
          || stream.isSealed()
          || !previous.baseOffsets().equals(stream.baseOffsets())
          || !previous.lostOffsets().equals(stream.lostOffsets())
          || !previous.getRouting().equals(stream.getRouting())
          || !Objects.equals(previous.growthRequest(), stream.growthRequest())) {
        streams.add(stream);
        continue;
      }
      for (int index = 0; index < stream.getShardCount(); index++) {
        if (!Objects.equals(previous.getShard(index), stream.getShard(index))) {
          shards.put(new ShardId(stream.id(), index), stream.shards().get(index));
        }
      }
    }
    return new MetadataDelta(
        target.getVersion(),
        target.getClusterId(),
        target.getCommitQuorum(),
        target.getNextStreamId(),
        target.getAccessControl().version() == base.getAccessControl().version()
            ? null
            : target.getAccessControl(),
        target.getMembership().equals(base.getMembership()) ? null : target.getMembership(),
        target.getNodes().stream().filter(node -> !node.equals(base.getNode(node.id()))).toList(),
        streams,
        shards,
        base.getStoredStreams().stream()
            .map(StreamInfo::id)
            .filter(id -> target.getStoredStream(id) == null)
            .toList(),
        target.getReaders().equals(base.getReaders()) ? null : target.getReaders(),
        target.getRecentDeletions().equals(base.getRecentDeletions())
            ? null
            : target.getRecentDeletions(),
        target.getIdentifierSkips());
  }

  public MetadataDelta withStreams(List<StreamInfo> newStreams) {
    return new MetadataDelta(
        version,
        clusterId,
        commitQuorum,
        nextStreamId,
        accessControl,
        membership,
        nodes,
        newStreams,
        shards,
        deletedStreamIds,
        readers,
        recentDeletions,
        identifierSkips);
  }

  public MetadataDelta withAccessControl(AccessControl newAccessControl) {
    return new MetadataDelta(
        version,
        clusterId,
        commitQuorum,
        nextStreamId,
        newAccessControl,
        membership,
        nodes,
        streams,
        shards,
        deletedStreamIds,
        readers,
        recentDeletions,
        identifierSkips);
  }

  /** Returns the target image, with {@code controllerId} as its controller. */
  public ClusterMetadata applyTo(ClusterMetadata base, int controllerId) {
    Map<Integer, NodeInfo> newNodes = new TreeMap<>();
    base.getNodes().forEach(node -> newNodes.put(node.id(), node));
    nodes.forEach(node -> newNodes.put(node.id(), node));
    ClusterMembership newMembership = membership == null ? base.getMembership() : membership;
    newMembership.removedIds().forEach(newNodes::remove);

    Map<Integer, StreamInfo> newStreams = new TreeMap<>();
    base.getStoredStreams().forEach(stream -> newStreams.put(stream.id(), stream));
    streams.forEach(stream -> newStreams.put(stream.id(), stream));
    deletedStreamIds.forEach(newStreams::remove);

    Map<Integer, List<ShardInfo>> changedShardLists = new TreeMap<>();
    shards.forEach(
        (shardId, shard) ->
            changedShardLists
                .computeIfAbsent(
                    shardId.streamId(),
                    id -> new ArrayList<>(requireNonNull(base.getStoredStream(id)).shards()))
                .set(shardId.index(), shard));
    changedShardLists.forEach(
        (id, list) ->
            newStreams.put(id, requireNonNull(base.getStoredStream(id)).withShards(list)));
    return new ClusterMetadata(
        version,
        clusterId,
        controllerId,
        commitQuorum,
        nextStreamId,
        accessControl == null ? base.getAccessControl() : accessControl,
        newMembership,
        newNodes.values(),
        newStreams.values(),
        readers == null ? base.getReaders() : readers,
        recentDeletions == null ? base.getRecentDeletions() : recentDeletions,
        identifierSkips);
  }
}
