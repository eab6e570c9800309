package io.onelog.metadata.state;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.Command.SealedShard;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamDeletion.OffsetRange;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamSeal;
import io.onelog.metadata.TopicTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The removal of a deleted stream's shards, and the base offsets that their ends determine. */
final class SealRules {
  private SealRules() {}

  /** Removes {@code stream} at once if no end offset, packet id or last backup can matter. */
  static void sealStream(ControllerState state, StreamInfo stream) {
    reserveReportedOffsets(state, stream);
    List<String> readerGroupIds =
        state.getGroups().getGroups().stream()
            .filter(
                group ->
                    group.hasOffsetIn(stream.id())
                        || group.protection().subscribedStreamNames().contains(stream.name()))
            .map(GroupInfo::groupId)
            .toList();
    boolean needsReports =
        state.deletedTopics.recordDeletion(stream, readerGroupIds)
            || !stream.config().template().equals(TopicTemplate.NONE);
    List<ShardInfo> shards = new ArrayList<>(stream.shards());
    Set<Integer> unreportedIndexes = new TreeSet<>();
    Set<Integer> unsavedIndexes = new TreeSet<>();
    for (int index = 0; index < shards.size(); index++) {
      boolean hasStarted = !stream.getBaseOffset(index).isPending();
      if (hasStarted && needsReports) {
        unreportedIndexes.add(index);
      }
      if (hasStarted && canWriteLastBackup(state, shards.get(index))) {
        unsavedIndexes.add(index);
      } else if (!unreportedIndexes.contains(index)) {
        shards.set(index, ShardInfo.REMOVED);
      }
    }
    storeSealedStream(state, stream, shards, new StreamSeal(unreportedIndexes, unsavedIndexes));
  }

  /** The deletion of a stream must also get rid of a shard that has lost its quorum. */
  private static boolean canWriteLastBackup(ControllerState state, ShardInfo shard) {
    List<Integer> liveIds =
        state.getMetadataWithoutStreams().getLiveNodes(NodeRole.STORAGE).stream()
            .map(NodeInfo::id)
            .toList();
    return state.getClusterVersion().isAtLeast(ClusterVersion.V5)
        && shard.replicas().stream().filter(liveIds::contains).count()
            >= Math.min(2, shard.replicas().size());
  }

  /**
   * An outcome names its command by stream name, shard and offset, so no later stream may repeat
   * them. Must precede the deletion of {@code stream}, and the end of its outcomes.
   */
  static void reserveReportedOffsets(ControllerState state, StreamInfo stream) {
    if (stream.requestsOutcomes() && state.getClusterVersion().isAtLeast(ClusterVersion.V4)) {
      state.deletedTopics.markOutcomes(stream.name());
    }
  }

  /** Has a later stream with the name of the evicted {@code topic} start above all of its ends. */
  static void keepEndOffset(ControllerState state, DeletedTopics.Topic topic) {
    long endOffset = topic.endOffsets().stream().mapToLong(BaseOffset::offset).max().orElse(0);
    state.forgottenOffsets.addName(topic.name(), endOffset, state.getClusterVersion());
  }

  static CommandResult applyReports(ControllerState state, List<SealedShard> reports) {
    reports.stream()
        .collect(
            Collectors.groupingBy(
                report -> report.shardId().streamId(), TreeMap::new, Collectors.toList()))
        .forEach((streamId, streamReports) -> applyStreamReports(state, streamId, streamReports));
    return CommandResult.OK;
  }

  /** Removes the sealed shards whose replicas are all on the dead nodes {@code lostIds}. */
  static void removeLostShards(ControllerState state, List<Integer> lostIds) {
    List<SealedShard> reports = new ArrayList<>();
    for (StreamInfo stream : state.getMetadata().getSealedStreams()) {
      Map<Integer, Long> endOffsetsByIndex = new TreeMap<>();
      stream.forEachShard(
          (shardId, shard) -> {
            if (lostIds.containsAll(shard.replicas())) {
              reports.add(new SealedShard(shardId, 0, false, false));
              endOffsetsByIndex.put(shardId.index(), OffsetRange.LOST);
            }
          });
      DeletedOffsetRanges.recordEndOffsets(state, stream.id(), endOffsetsByIndex);
    }
    applyReports(state, reports);
  }

  /**
   * Returns {@code stream} with the base offsets of the shards that raise it to {@code shardCount}.
   */
  static StreamInfo extendBaseOffsets(ControllerState state, StreamInfo stream, int shardCount) {
    List<BaseOffset> endOffsets = listBaseOffsets(state, stream.name(), shardCount);
    return endOffsets.size() <= stream.getShardCount()
        ? stream
        : stream.withBaseOffsets(
            IntStream.range(0, endOffsets.size())
                .mapToObj(
                    index ->
                        index < stream.getShardCount()
                            ? stream.getBaseOffset(index)
                            : endOffsets.get(index))
                .toList());
  }

  /**
   * Returns the base offsets for the first {@code shardCount} shards of a stream called {@code
   * name}. A restored cluster cannot know which names and shards its source has added since the
   * backup.
   */
  static List<BaseOffset> listBaseOffsets(ControllerState state, String name, int shardCount) {
    List<BaseOffset> endOffsets = state.deletedTopics.listEndOffsets(name, shardCount);
    long minOffset =
        Math.max(
            state.getMetadataWithoutStreams().getFirstUnusedOffset(),
            state.forgottenOffsets.findEndOffset(name));
    return minOffset == 0
        ? endOffsets
        : IntStream.range(0, shardCount)
            .mapToObj(index -> BaseOffset.findInList(endOffsets, index))
            .map(base -> new BaseOffset(Math.max(base.offset(), minOffset), base.sealedStreamId()))
            .toList();
  }

  private static void applyStreamReports(
      ControllerState state, int streamId, List<SealedShard> reports) {
    StreamInfo stream = state.getStoredStream(streamId);
    if (stream == null || stream.seal() == null) {
      return;
    }
    List<ShardInfo> shards = new ArrayList<>(stream.shards());
    Set<Integer> unreportedIndexes = new TreeSet<>(stream.seal().unreportedShardIndexes());
    Set<Integer> unsavedIndexes = new TreeSet<>(stream.seal().unsavedShardIndexes());
    for (SealedShard report : reports) {
      int index = report.shardId().index();
      ShardInfo shard = stream.getShard(index);
      boolean isFirstReport = unreportedIndexes.remove(index);
      if (report.needsBackup()) {
        continue;
      }
      isFirstReport |= unsavedIndexes.remove(index);
      if (shard != null && !report.holdsPacketIds()) {
        shards.set(index, ShardInfo.REMOVED);
      } else if (shard != null && isFirstReport && shard.hasLeader()) {
        // The next leadership begins by discarding all state but the packet ids.
        shards.set(index, shard.withElection(shard.leaderId(), ShardInfo.NO_NODE));
      }
    }
    storeSealedStream(state, stream, shards, new StreamSeal(unreportedIndexes, unsavedIndexes));
    DeletedOffsetRanges.recordEndOffsets(
        state,
        streamId,
        reports.stream()
            .collect(
                Collectors.toMap(
                    report -> report.shardId().index(), SealedShard::endOffset, Math::max)));

    UnaryOperator<List<BaseOffset>> resolver = offsets -> resolveOffsets(offsets, reports);
    state.deletedTopics.updateEndOffsets(stream.name(), resolver);
    StreamInfo successor = state.getStreamByName(stream.name());
    if (successor != null) {
      state.putStream(successor.withBaseOffsets(resolver.apply(successor.baseOffsets())));
    }
  }

  private static List<BaseOffset> resolveOffsets(
      List<BaseOffset> offsets, List<SealedShard> reports) {
    List<BaseOffset> resolved = new ArrayList<>(offsets);
    for (SealedShard report : reports) {
      BaseOffset base = BaseOffset.findInList(offsets, report.shardId().index());
      if (base.sealedStreamId() == report.shardId().streamId()) {
        resolved.set(
            report.shardId().index(),
            BaseOffset.createResolved(Math.max(base.offset(), report.endOffset())));
      }
    }
    return resolved;
  }

  private static void storeSealedStream(
      ControllerState state, StreamInfo stream, List<ShardInfo> shards, StreamSeal seal) {
    if (shards.stream().allMatch(ShardInfo::isRemoved)) {
      state.removeStream(stream.id());
    } else {
      state.putStream(stream.withShards(shards).withSeal(seal));
    }
  }
}
