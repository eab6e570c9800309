package io.onelog.metadata;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.FollowsRemoved;
import io.onelog.core.codec.Since;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A stream, which Kafka clients see as a topic.
 *
 * @param id never reused within a cluster
 * @param uuid the Kafka topic id
 * @param shards by shard index
 * @param inheritedProducerIdLimit producers with a lower id may have written to a deleted stream of
 *     this name
 * @param baseOffsets by shard index. Shards beyond this list start at 0.
 * @param seal null unless the stream is deleted
 * @param growthSteps see {@link ShardRouting#steps}
 * @param gaps one for each restore, oldest first
 * @param lostOffsets oldest first
 */
public record StreamInfo(
    int id,
    UUID uuid,
    String name,
    StreamConfig config,
    List<ShardInfo> shards,
    @AddedIn(formatVersion = 4) long inheritedProducerIdLimit,
    @FollowsRemoved(type = int.class, firstVersion = 4, lastVersion = 5) @AddedIn(formatVersion = 6)
        List<BaseOffset> baseOffsets,
    @AddedIn(formatVersion = 6) @Nullable StreamSeal seal,
    @Since(ClusterVersion.V3) List<GrowthStep> growthSteps,
    @Since(ClusterVersion.V3) @Nullable GrowthRequest growthRequest,
    @Since(ClusterVersion.V3) List<OffsetGap> gaps,
    @Since(ClusterVersion.V5) List<LostOffsets> lostOffsets) {

  /** The id of the internal stream whose shards hold MQTT sessions. Clients never see it. */
  public static final int SESSION_STREAM_ID = 0;

  public static final String COMMANDS_STREAM_NAME = "commands";

  private static final Pattern VALID_NAME = Pattern.compile("(?!\\.\\.?$)[a-zA-Z0-9._-]{1,249}");

  public StreamInfo {
    shards = List.copyOf(shards);
    gaps = List.copyOf(gaps);
    lostOffsets = List.copyOf(lostOffsets);
    baseOffsets = List.copyOf(baseOffsets);
    growthSteps = List.copyOf(growthSteps);
  }

  public StreamInfo(int id, UUID uuid, String name, StreamConfig config, List<ShardInfo> shards) {
    this(id, uuid, name, config, shards, 0, List.of(), null, List.of(), null, List.of(), List.of());
  }

  /** Applies Kafka's rule for topic names. Such a name is also a valid MQTT topic level. */
  public static boolean isValidName(String name) {
    return VALID_NAME.matcher(name).matches();
  }

  public StreamKind getKind() {
    return StreamKind.fromStreamId(id);
  }

  /** See {@link StreamKind#isInternal}. */
  public boolean isInternal() {
    return getKind().isInternal();
  }

  public boolean holdsSessions() {
    return getKind() == StreamKind.SESSIONS;
  }

  /** See {@link StreamKind#holdsEvents}. */
  public boolean holdsEvents() {
    return getKind().holdsEvents();
  }

  /** Returns whether an event stream gets events, or another stream's deliveries cause them. */
  public boolean areEventsEnabled() {
    return switch (config.events()) {
      case DEFAULT -> holdsEvents() || name.equals(COMMANDS_STREAM_NAME);
      case ON -> true;
      case OFF -> false;
    };
  }

  /** Returns whether the stream's own settings ask for the outcomes of its records. */
  public boolean requestsOutcomes() {
    return getKind() == StreamKind.CLIENT
        && areEventsEnabled()
        && !config.template().equals(TopicTemplate.NONE);
  }

  public int getShardCount() {
    return shards.size();
  }

  /** Returns the shard at {@code index}, or null if that is out of range or has been removed. */
  public @Nullable ShardInfo getShard(int index) {
    return index >= 0 && index < shards.size() && !shards.get(index).isRemoved()
        ? shards.get(index)
        : null;
  }

  /** Visits the shards that have not been removed, by ascending index. */
  public void forEachShard(BiConsumer<ShardId, ShardInfo> visitor) {
    for (int index = 0; index < shards.size(); index++) {
      if (!shards.get(index).isRemoved()) {
        visitor.accept(new ShardId(id, index), shards.get(index));
      }
    }
  }

  public BaseOffset getBaseOffset(int shardIndex) {
    return BaseOffset.findInList(baseOffsets, shardIndex);
  }

  public ShardRouting getRouting() {
    return new ShardRouting(shards.size(), growthSteps);
  }

  /**
   * Returns whether a message at {@code offset} is the shard's copy from a split, and no record.
   */
  public boolean isInheritedOffset(int shardIndex, long offset) {
    return offset < getBaseOffset(shardIndex).offset()
        && getRouting().findParent(shardIndex) != null;
  }

  /** Returns the request that the controller has yet to decide, if there is one. */
  public @Nullable GrowthRequest findOpenGrowthRequest() {
    return growthRequest == null || growthRequest.result() != null ? null : growthRequest;
  }

  /** Returns whether a cluster with an object store backs the stream up. */
  public boolean isBackedUp() {
    return !isSealed() && (!isInternal() || holdsSessions());
  }

  /** Returns whether a cut includes the stream. Coordinators are of use only as part of a cut. */
  public boolean isInCuts() {
    return !isSealed();
  }

  /**
   * Returns the id with which the stream was created. It gets a new one when it is restored after
   * its deletion.
   */
  public int getOriginalId() {
    return gaps.stream().anyMatch(OffsetGap::followsDeletion)
        ? (int) uuid.getLeastSignificantBits()
        : id;
  }

  /** Returns the end of the last {@link OffsetGap}, or 0. */
  public long getGapEndOffset() {
    return gaps.isEmpty() ? 0 : gaps.getLast().endOffset();
  }

  /** Returns the end of the shard's {@link LostOffsets}, or 0. */
  public long findLostEndOffset(int shardIndex) {
    return streamLostOffsets(shardIndex).mapToLong(LostOffsets::endOffset).max().orElse(0);
  }

  /** Returns the {@link #gaps} and the shard's {@link LostOffsets}, by ascending epoch. */
  public List<OffsetGap> listShardGaps(int shardIndex) {
    if (lostOffsets.isEmpty()) {
      return gaps;
    }
    return Stream.concat(
            gaps.stream(),
            streamLostOffsets(shardIndex)
                .map(lost -> new OffsetGap(lost.lastLostEpoch(), lost.endOffset(), false)))
        .sorted(Comparator.comparingInt(OffsetGap::lastLostEpoch))
        .toList();
  }

  private Stream<LostOffsets> streamLostOffsets(int shardIndex) {
    return lostOffsets.stream().filter(lost -> lost.shardIndex() == shardIndex);
  }

  /**
   * Returns the first offset that sessions read. To them, a stream that is restored after its
   * deletion is a new one.
   */
  public long getDeliveryStartOffset(int shardIndex) {
    long startOffset = getBaseOffset(shardIndex).offset();
    for (int index = 0; index < gaps.size(); index++) {
      if (gaps.get(index).followsDeletion()) {
        startOffset = Math.max(startOffset, gaps.get(index).endOffset());
      }
    }
    return startOffset;
  }

  public boolean isSealed() {
    return seal != null;
  }

  /** Returns whether the stream is sealed, and the controller lacks the end of that shard. */
  public boolean awaitsEndOffset(int shardIndex) {
    return seal != null && seal.unreportedShardIndexes().contains(shardIndex);
  }

  /** See {@link StreamSeal#unsavedShardIndexes}. */
  public boolean awaitsLastBackup(int shardIndex) {
    return seal != null && seal.unsavedShardIndexes().contains(shardIndex);
  }

  public boolean awaitsLastBackups() {
    return seal != null && !seal.unsavedShardIndexes().isEmpty();
  }

  public StreamInfo withSeal(@Nullable StreamSeal newSeal) {
    return new StreamInfo(
        id,
        uuid,
        name,
        config,
        shards,
        inheritedProducerIdLimit,
        baseOffsets,
        newSeal,
        growthSteps,
        growthRequest,
        gaps,
        lostOffsets);
  }

  public StreamInfo withBaseOffsets(List<BaseOffset> newBaseOffsets) {
    return new StreamInfo(
        id,
        uuid,
        name,
        config,
        shards,
        inheritedProducerIdLimit,
        newBaseOffsets,
        seal,
        growthSteps,
        growthRequest,
        gaps,
        lostOffsets);
  }

  public StreamInfo withConfig(StreamConfig newConfig) {
    return new StreamInfo(
        id,
        uuid,
        name,
        newConfig,
        shards,
        inheritedProducerIdLimit,
        baseOffsets,
        seal,
        growthSteps,
        growthRequest,
        gaps,
        lostOffsets);
  }

  public StreamInfo withShards(List<ShardInfo> newShards) {
    return new StreamInfo(
        id,
        uuid,
        name,
        config,
        newShards,
        inheritedProducerIdLimit,
        baseOffsets,
        seal,
        growthSteps,
        growthRequest,
        gaps,
        lostOffsets);
  }

  public StreamInfo withGrowth(List<GrowthStep> newSteps, @Nullable GrowthRequest newRequest) {
    return new StreamInfo(
        id,
        uuid,
        name,
        config,
        shards,
        inheritedProducerIdLimit,
        baseOffsets,
        seal,
        newSteps,
        newRequest,
        gaps,
        lostOffsets);
  }

  public StreamInfo withGap(OffsetGap gap) {
    return new StreamInfo(
        id,
        uuid,
        name,
        config,
        shards,
        inheritedProducerIdLimit,
        baseOffsets,
        seal,
        growthSteps,
        growthRequest,
        Stream.concat(gaps.stream(), Stream.of(gap)).toList(),
        lostOffsets);
  }

  public StreamInfo withLostOffsets(LostOffsets added) {
    return new StreamInfo(
        id,
        uuid,
        name,
        config,
        shards,
        inheritedProducerIdLimit,
        baseOffsets,
        seal,
        growthSteps,
        growthRequest,
        gaps,
        Stream.concat(lostOffsets.stream(), Stream.of(added)).toList());
  }

  /** Returns this deleted stream under {@code newId}. It keeps its topic id. */
  public StreamInfo withNewId(int newId, long producerIdLimit) {
    return new StreamInfo(
        newId,
        uuid,
        name,
        config,
        shards,
        producerIdLimit,
        baseOffsets,
        seal,
        growthSteps,
        null,
        gaps,
        lostOffsets);
  }
}
