package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.BaseOffset;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.CommandResult.Status;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupOrder;
import io.onelog.metadata.GrowthRequest;
import io.onelog.metadata.GrowthStep;
import io.onelog.metadata.OffsetTable;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.TopicTemplate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The addition of shards to a stream. See journal/2460-growth-by-handoff.md. */
final class GrowthRules {
  private GrowthRules() {}

  static CommandResult requestShards(ControllerState state, Command.AddShards command) {
    StreamInfo stream = state.getStreamByName(command.name());
    if (stream == null) {
      return CommandResult.createFailure(
          Status.NOT_FOUND, "stream '" + command.name() + "' does not exist");
    }
    if (stream.config().template().equals(TopicTemplate.NONE)) {
      return addShards(state, stream, command, false);
    }
    CommandResult validation = validateRequest(state, stream);
    if (validation.isOk()) {
      validation = validateShards(state, stream, command);
    }
    if (!validation.isOk()) {
      return validation;
    }
    GrowthRequest request = stream.findOpenGrowthRequest();
    if (request == null || !request.command().equals(command)) {
      Set<Integer> indexes =
          IntStream.range(0, stream.getShardCount()).boxed().collect(Collectors.toSet());
      request = new GrowthRequest(state.version, command, indexes, false, false, null);
      state.putStream(stream.withGrowth(stream.growthSteps(), request));
    }
    return CommandResult.createSuccess(request.id());
  }

  static CommandResult applyUsage(
      ControllerState state, int nodeId, Command.ReportShardUsage command) {
    StreamInfo stream = state.getStream(command.streamId());
    GrowthRequest request = stream == null ? null : stream.findOpenGrowthRequest();
    if (stream == null || request == null || request.id() != command.requestId()) {
      return CommandResult.OK;
    }
    Set<Integer> unreportedIndexes = new TreeSet<>(request.unreportedIndexes());
    boolean hasDeviceState = request.hasDeviceState();
    boolean hasProducerBatches = request.hasProducerBatches();
    for (Command.ShardUsage usage : command.shards()) {
      // Every later leader knows of the request, and so accepts no first publish either.
      if (isLeader(stream.getShard(usage.shardIndex()), nodeId, usage.leaderEpoch())) {
        unreportedIndexes.remove(usage.shardIndex());
        hasDeviceState |= usage.hasDeviceState();
        hasProducerBatches |= usage.hasProducerBatches();
      }
    }
    GrowthRequest updated =
        new GrowthRequest(
            request.id(),
            request.command(),
            unreportedIndexes,
            hasDeviceState,
            hasProducerBatches,
            null);
    if (unreportedIndexes.isEmpty()) {
      updated = updated.withResult(decideRequest(state, stream, updated));
    }
    StreamInfo current = requireNonNull(state.getStream(stream.id()));
    state.putStream(current.withGrowth(current.growthSteps(), updated));
    return CommandResult.OK;
  }

  static CommandResult completeHandoff(
      ControllerState state, int nodeId, Command.CompleteHandoff command) {
    int index = command.parent().index();
    StreamInfo stream = state.getStream(command.parent().streamId());
    GrowthStep step = stream == null ? null : stream.getRouting().findNextHandoff(index);
    if (stream == null
        || step == null
        || step.shardCount() != command.shardCount()
        || !isLeader(stream.getShard(index), nodeId, command.leaderEpoch())) {
      return CommandResult.createFailure(
          Status.CONFLICT,
          "parent=%s has no pending hand-off in leaderEpoch=%d"
              .formatted(command.parent(), command.leaderEpoch()));
    }
    List<GrowthStep> steps = new ArrayList<>(stream.growthSteps());
    steps.set(steps.indexOf(step), step.withHandoffOffset(index, command.endOffset()));
    state.putStream(stream.withGrowth(steps, stream.growthRequest()));
    return CommandResult.OK;
  }

  /**
   * The ends follow from the committed log, so they change only if records are lost. From cluster
   * version 5 a report replaces them, and the present leader corrects a deposed leader's report.
   */
  static CommandResult storeRecordEnds(ControllerState state, Command.ReportRecordEnds command) {
    int index = command.parent().index();
    StreamInfo stream = state.getStream(command.parent().streamId());
    if (stream != null) {
      boolean mayReplace = state.getClusterVersion().isAtLeast(ClusterVersion.V5);
      List<GrowthStep> steps = new ArrayList<>(stream.growthSteps());
      steps.replaceAll(
          step ->
              (step.lacksRecordEnds(index) || (mayReplace && step.recordEnds().containsKey(index)))
                      && step.handoffOffsets().get(index) == command.handoffOffset()
                  ? step.withRecordEnds(index, command.ends())
                  : step);
      state.putStream(stream.withGrowth(steps, stream.growthRequest()));
    }
    return CommandResult.OK;
  }

  private static boolean isLeader(@Nullable ShardInfo shard, int nodeId, int leaderEpoch) {
    return shard != null && shard.leaderId() == nodeId && shard.leaderEpoch() == leaderEpoch;
  }

  private static CommandResult validateRequest(ControllerState state, StreamInfo stream) {
    if (!state.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
      return createRefusal(
          "before the upgrade to cluster version 3 is finalized, only a stream with the MQTT template 'none' can get more shards");
    }
    if (stream.holdsEvents() || stream.config().template().isCatchAll()) {
      return createRefusal(
          "the built-in stream '%s' cannot get more shards".formatted(stream.name()));
    }
    return stream.getRouting().isSplitting()
        ? CommandResult.createFailure(
            Status.CONFLICT,
            "stream '%s' is still growing to shardCount=%d"
                .formatted(stream.name(), stream.getShardCount()))
        : CommandResult.OK;
  }

  private static CommandResult decideRequest(
      ControllerState state, StreamInfo stream, GrowthRequest request) {
    Command.AddShards command = request.command();
    boolean hasSubscribers =
        state.getReaders().mayHaveSubscribers(stream.id(), state.getMetadata());
    if (!request.hasDeviceState() && !hasSubscribers) {
      return addShards(state, stream, command, false);
    }
    if (hasSubscribers && request.hasProducerBatches()) {
      return createRefusal(
          "Kafka producers write to stream '%s', and MQTT clients subscribe to it or get outcomes: a producer with old metadata could deliver an older command after a newer one"
              .formatted(stream.name()));
    }
    if (stream.config().cleanup().isCompacted()) {
      return createRefusal(
          "stream '%s' is compacted and MQTT clients use it: a moved key's old record would never be replaced"
              .formatted(stream.name()));
    }
    if (command.shardCount() % stream.getShardCount() != 0) {
      return CommandResult.createFailure(
          Status.INVALID_SHARD_COUNT,
          "MQTT clients use stream '%s', so shardCount=%d must be a multiple of %d"
              .formatted(stream.name(), command.shardCount(), stream.getShardCount()));
    }
    return addShards(state, stream, command, true);
  }

  private static CommandResult validateShards(
      ControllerState state, StreamInfo stream, Command.AddShards command) {
    CommandResult validation =
        StreamRules.validateShardCount(state, stream.getShardCount(), command.shardCount());
    int addedCount = command.shardCount() - stream.getShardCount();
    if (validation.isOk()) {
      validation = StreamRules.validateReplicas(state, addedCount, command.replicas());
    }
    return validation.isOk()
        ? StateAdmission.admitAddedShards(state, stream, addedCount)
        : validation;
  }

  private static CommandResult addShards(
      ControllerState state, StreamInfo stream, Command.AddShards command, boolean isSplit) {
    CommandResult validation = validateShards(state, stream, command);
    if (!validation.isOk()) {
      return validation;
    }
    int previousCount = stream.getShardCount();
    List<ShardInfo> addedShards =
        StreamRules.placeShards(state, command.shardCount() - previousCount, command.replicas());
    validation = ReplicaCapacity.checkNewShards(state, addedShards);
    if (!validation.isOk() || command.validateOnly()) {
      return validation;
    }
    List<ShardInfo> shards = new ArrayList<>(stream.shards());
    ClusterMetadata metadata = state.getMetadataWithoutStreams();
    addedShards.forEach(
        shard ->
            shards.add(
                DataLossRules.prepareAddedShard(metadata, stream.id(), shard, state.rulesVersion)));
    StreamInfo grown =
        SealRules.extendBaseOffsets(state, stream, shards.size())
            .withShards(shards)
            .withConfig(StreamRules.pinIfAssigned(stream.config(), command.replicas()));
    if (isSplit && grown.baseOffsets().stream().anyMatch(BaseOffset::isPending)) {
      return CommandResult.createFailure(
          Status.CONFLICT, "an earlier stream '" + stream.name() + "' is still being deleted");
    }
    if (!stream.config().template().equals(TopicTemplate.NONE)) {
      grown = addStep(grown, previousCount, isSplit);
    }
    state.putStream(isSplit ? startSplit(grown, previousCount) : grown);
    if (state.getClusterVersion().isAtLeast(ClusterVersion.V3)) {
      addGroupOffsets(state, requireNonNull(state.getStream(stream.id())), previousCount, isSplit);
    }
    return CommandResult.OK;
  }

  /** A step that is no split matters only while it is the last one. */
  private static StreamInfo addStep(StreamInfo stream, int previousCount, boolean isSplit) {
    GrowthStep step =
        new GrowthStep(
            previousCount,
            stream.getShardCount(),
            Collections.nCopies(isSplit ? previousCount : 0, GrowthStep.PENDING),
            Map.of(),
            Set.of());
    return stream.withGrowth(
        Stream.concat(stream.growthSteps().stream().filter(GrowthStep::isSplit), Stream.of(step))
            .toList(),
        stream.growthRequest());
  }

  /**
   * Reserves the children's first offsets. The parents get a new leader epoch, which makes their
   * consumers fetch the new shard count at once instead of minutes later.
   */
  private static StreamInfo startSplit(StreamInfo stream, int previousCount) {
    List<ShardInfo> shards = new ArrayList<>(stream.shards());
    List<BaseOffset> baseOffsets = new ArrayList<>();
    for (int index = 0; index < shards.size(); index++) {
      ShardInfo shard = shards.get(index);
      long reservedCount = index < previousCount ? 0 : GrowthStep.RESERVED_OFFSET_COUNT;
      baseOffsets.add(
          BaseOffset.createResolved(stream.getBaseOffset(index).offset() + reservedCount));
      if (index < previousCount && shard.hasLeader()) {
        shards.set(index, shard.withElection(shard.leaderId(), ShardInfo.NO_NODE));
      }
    }
    return stream.withShards(shards).withBaseOffsets(baseOffsets);
  }

  /**
   * Without an offset, {@code auto.offset.reset} would skip what is written to an added shard
   * before a group's members notice it.
   */
  private static void addGroupOffsets(
      ControllerState state, StreamInfo stream, int previousCount, boolean isSplit) {
    int groupNumber =
        state.getClusterVersion().isAtLeast(ClusterVersion.V4) ? GroupOrder.TAIL_OFFSET_COUNT : 0;
    for (GroupInfo group : state.getGroups().listReaders(stream)) {
      Map<ShardId, CommittedOffset> offsets = new LinkedHashMap<>();
      for (int index = previousCount; index < stream.getShardCount(); index++) {
        long offset =
            isSplit
                ? GroupOrder.computeWaitingOffset(stream.getBaseOffset(index).offset(), groupNumber)
                : 0;
        offsets.put(new ShardId(stream.id(), index), new CommittedOffset(offset, -1, ""));
      }
      groupNumber++;
      state.putGroup(
          group.withOffsets(
              group.getOffsetTable().withOffsets(OffsetTable.copyOf(offsets)),
              group.lastActiveMs()));
    }
  }

  /**
   * Returns what {@code group} stores for {@code requested}. A coordinator chooses a waiting offset
   * from its own image, so another group may have got the same one since.
   */
  static CommittedOffset resolveWaitingOffset(
      ControllerState state, GroupInfo group, ShardId shardId, CommittedOffset requested) {
    StreamInfo stream = requireNonNull(state.getStream(shardId.streamId()));
    // The directory is rebuilt after each commit, so a repeated offset must not need it.
    if (!state.getClusterVersion().isAtLeast(ClusterVersion.V5)
        || !GroupOrder.isReservedOffset(stream, shardId.index(), requested.offset())
        || group.getFirstUnreadOffset(shardId) == requested.offset()) {
      return requested;
    }
    return requested.withOffset(
        GroupOrder.selectOwnOffset(
            state.getGroups(), stream, shardId.index(), group.groupId(), requested.offset()));
  }

  private static CommandResult createRefusal(String reason) {
    return CommandResult.createFailure(Status.UNSAFE, reason);
  }
}
