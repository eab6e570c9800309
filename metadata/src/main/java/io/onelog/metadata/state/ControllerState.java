package io.onelog.metadata.state;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.FollowsRemoved;
import io.onelog.core.codec.ProtocolConstant;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.VersionGate;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.GroupSize;
import io.onelog.metadata.IdentifierSkip;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ReaderState;
import io.onelog.metadata.RestorePoint;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamDeletion;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.StreamKind;
import io.onelog.metadata.TopicTemplate;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.access.AccessControl;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The controller's tables. It builds an immutable image of them at most once per change. */
final class ControllerState {
  private static final VersionedCodec<Snapshot> SNAPSHOT_CODEC =
      new VersionedCodec<>(Snapshot.class, 3, 6);

  @ProtocolConstant private static final int MAX_RECENT_DELETIONS = 256;

  /** The index of the last applied log entry. */
  long version;

  long runningTimeMs;
  long activityTimeMs;
  long clusterId;
  ClusterSettings settings = ClusterSettings.DEFAULT;
  long nextProducerId;

  /** That of the entry being applied, so no snapshot holds it. */
  long groupProtectionAgeMs;

  /** The {@link ControllerEntry#rulesVersion} of the entry being applied. */
  int rulesVersion;

  /** The greatest leader epoch of any deleted stream. */
  int retiredLeaderEpoch;

  final DeletedTopics deletedTopics =
      new DeletedTopics(topic -> SealRules.keepEndOffset(this, topic));
  final ForgottenOffsets forgottenOffsets = new ForgottenOffsets();
  final UnreadReports unreadReports = new UnreadReports();

  /** The value of {@link #nextProducerId} when a stream was last deleted. */
  long retiredProducerIdLimit;

  /** Every later registration gets a greater incarnation. An accepted loss raises it. */
  long retiredIncarnation;

  /** The part of a backup that a restore has added so far. */
  List<ControllerRecord.AddBackupChunk> backupChunks = List.of();

  final SortedMap<Integer, NodeSession> sessions = new TreeMap<>();

  private final SortedMap<Integer, NodeInfo> nodes = new TreeMap<>();
  private final StreamTable streams = new StreamTable();
  private final SortedMap<String, GroupInfo> groups = new TreeMap<>();
  private ClusterMembership membership = ClusterMembership.EMPTY;
  private int nextStreamId;
  private List<StreamDeletion> recentDeletions = List.of();
  private List<IdentifierSkip> identifierSkips = List.of();
  private AccessControl accessControl = AccessControl.INITIAL;
  private long metadataVersion;
  private long brokersVersion;
  private ReaderState readers = ReaderState.EMPTY;
  private @Nullable ClusterMetadata metadataImage;
  private @Nullable ClusterMetadata imageWithoutStreams;
  private @Nullable GroupDirectory groupImage;

  /** The sum of {@link #measureGroup}, or null after a change of the streams that it depends on. */
  private @Nullable GroupUsage groupUsage;

  record Snapshot(
      long version,
      long metadataVersion,
      long brokersVersion,
      long runningTimeMs,
      long clusterId,
      ClusterSettings settings,
      long nextProducerId,
      int nextStreamId,
      AccessControl accessControl,
      ClusterMembership membership,
      Map<Integer, NodeSession> sessions,
      List<NodeInfo> nodes,
      List<StreamInfo> streams,
      List<GroupInfo> groups,
      @AddedIn(formatVersion = 4) int retiredLeaderEpoch,
      @AddedIn(formatVersion = 4) long retiredProducerIdLimit,
      @AddedIn(formatVersion = 4) long activityTimeMs,
      @FollowsRemoved(type = byte[].class, firstVersion = 4, lastVersion = 5)
          @AddedIn(formatVersion = 6)
          List<DeletedTopics.Topic> deletedTopics,
      ReaderState readers,
      UnreadReports.Image unreadReports,
      @AddedIn(formatVersion = 5) long retiredIncarnation,
      @AddedIn(formatVersion = 5) List<StreamDeletion> recentDeletions,
      @AddedIn(formatVersion = 5) List<IdentifierSkip> identifierSkips,
      @Since(ClusterVersion.V3) List<ControllerRecord.AddBackupChunk> backupChunks,
      @Since(ClusterVersion.V6) byte[] forgottenOffsets) {}

  static ControllerState decodeSnapshot(byte[] bytes, VersionGate versionGate) {
    ControllerState state = new ControllerState();
    loadSnapshot(state, SNAPSHOT_CODEC.decode(bytes, versionGate));
    return state;
  }

  private static void loadSnapshot(ControllerState state, Snapshot snapshot) {
    snapshot.nodes().forEach(state::putNode);
    snapshot.streams().forEach(state::putStream);
    snapshot.groups().forEach(state::putGroup);
    state.sessions.putAll(snapshot.sessions());
    state.version = snapshot.version();
    state.metadataVersion = snapshot.metadataVersion();
    state.brokersVersion = snapshot.brokersVersion();
    state.runningTimeMs = snapshot.runningTimeMs();
    state.activityTimeMs = snapshot.activityTimeMs();
    state.clusterId = snapshot.clusterId();
    state.settings = snapshot.settings();
    state.nextProducerId = snapshot.nextProducerId();
    state.nextStreamId = snapshot.nextStreamId();
    state.retiredLeaderEpoch = snapshot.retiredLeaderEpoch();
    snapshot.deletedTopics().forEach(state.deletedTopics::addTopic);
    state.forgottenOffsets.restoreCells(snapshot.forgottenOffsets());
    state.readers = snapshot.readers();
    state.unreadReports.restoreImage(snapshot.unreadReports());
    state.retiredProducerIdLimit = snapshot.retiredProducerIdLimit();
    state.retiredIncarnation = snapshot.retiredIncarnation();
    state.recentDeletions = snapshot.recentDeletions();
    state.identifierSkips = snapshot.identifierSkips();
    state.accessControl = snapshot.accessControl();
    state.membership = snapshot.membership();
    state.backupChunks = snapshot.backupChunks();
  }

  /** Returns the version that selects the rules and the snapshot format. */
  ClusterVersion getClusterVersion() {
    return ClusterVersion.of(membership.upgrade().activeVersion());
  }

  /**
   * Returns an encoder of the current state that any thread may run later. Its bytes depend on the
   * log alone, although the node may know a later version than its voter.
   */
  Supplier<byte[]> captureSnapshot() {
    ClusterVersion clusterVersion = getClusterVersion();

    Snapshot snapshot =
        new Snapshot(
            version,
            metadataVersion,
            brokersVersion,
            runningTimeMs,
            clusterId,
            settings,
            nextProducerId,
            nextStreamId,
            accessControl,
            membership,
            new TreeMap<>(sessions),
            List.copyOf(nodes.values()),
            streams.listStreams(),
            List.copyOf(groups.values()),
            retiredLeaderEpoch,
            retiredProducerIdLimit,
            activityTimeMs,
            deletedTopics.listTopics(),
            readers,
            unreadReports.captureImage(),
            retiredIncarnation,
            recentDeletions,
            identifierSkips,
            backupChunks,
            forgottenOffsets.copyCells());
    return () -> SNAPSHOT_CODEC.encode(snapshot, clusterVersion);
  }

  void initialize(long newClusterId, ClusterSettings newSettings, VoterSet voters) {
    membership = membership.withVoters(voters);
    clusterId = newClusterId;
    settings = newSettings;
    invalidateMetadata();
  }

  ClusterMetadata getMetadata() {
    if (metadataImage == null) {
      metadataImage = createImage(streams.listStreams());
    }
    return metadataImage;
  }

  /** Returns an image for reading nodes, users and rules, whose cost no stream adds to. */
  ClusterMetadata getMetadataWithoutStreams() {
    if (imageWithoutStreams == null) {
      imageWithoutStreams = createImage(List.of());
    }
    return imageWithoutStreams;
  }

  GroupDirectory getGroups() {
    if (groupImage == null) {
      groupImage = new GroupDirectory(groups.values());
    }
    return groupImage;
  }

  @Nullable NodeInfo getNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns the version at which a storage node last joined, died or returned. */
  long getBrokersVersion() {
    return brokersVersion;
  }

  void putNode(NodeInfo node) {
    NodeInfo previous = nodes.put(node.id(), node);
    if (node.hasRole(NodeRole.STORAGE) && (previous == null || previous.alive() != node.alive())) {
      brokersVersion = version;
    }
    invalidateMetadata();
  }

  /** Forgets the node and its process, whose commands are then refused. */
  void removeNode(int nodeId) {
    putNode(requireNonNull(nodes.get(nodeId)).withAlive(false));
    nodes.remove(nodeId);
    sessions.remove(nodeId);
    setMembership(membership.withRemoved(nodeId));
  }

  ClusterMembership getMembership() {
    return membership;
  }

  void setMembership(ClusterMembership newMembership) {
    membership = newMembership;
    invalidateMetadata();
  }

  int getNextStreamId() {
    return nextStreamId;
  }

  /**
   * The skipped ids count as those of deleted streams. Also publishes {@link #retiredIncarnation}.
   */
  void skipStreamIds(int count, @Nullable RestorePoint restorePoint) {
    IdentifierSkip skip =
        new IdentifierSkip(nextStreamId, nextStreamId + count, retiredIncarnation, restorePoint);
    identifierSkips = Stream.concat(identifierSkips.stream(), Stream.of(skip)).toList();
    nextStreamId = skip.endStreamId();
    invalidateMetadata();
  }

  /**
   * Adopts the groups, users and counters of {@code backup}, but not its streams. The nodes and
   * voters stay, and so does everything that refers to an index of this cluster's consensus log.
   */
  void importBackup(ControllerState backup) {
    loadSnapshot(
        this,
        new Snapshot(
            version,
            metadataVersion,
            brokersVersion,
            runningTimeMs,
            clusterId,
            backup.settings,
            backup.nextProducerId,
            backup.nextStreamId,
            backup.accessControl,
            membership,
            Map.of(),
            List.of(),
            List.of(),
            List.copyOf(backup.groups.values()),
            backup.retiredLeaderEpoch,
            backup.retiredProducerIdLimit,
            activityTimeMs,
            backup.deletedTopics.listTopics(),
            readers,
            unreadReports.captureImage(),
            retiredIncarnation,
            backup.recentDeletions,
            backup.identifierSkips,
            List.of(),
            backup.forgottenOffsets.copyCells()));
    invalidateMetadata();
  }

  StreamTotals getStreamTotals() {
    return streams.getTotals();
  }

  /** Returns null for a sealed stream. */
  @Nullable StreamInfo getStream(int streamId) {
    StreamInfo stream = streams.getStream(streamId);
    return stream == null || stream.isSealed() ? null : stream;
  }

  @Nullable StreamInfo getStoredStream(int streamId) {
    return streams.getStream(streamId);
  }

  @Nullable StreamInfo getStreamByName(String name) {
    return streams.getStreamByName(name);
  }

  @Nullable StreamInfo findOverlappingStream(TopicTemplate template) {
    return streams.findOverlappingStream(template);
  }

  boolean hasStreamWithPrefix(String beforeKey) {
    return streams.hasStreamWithPrefix(beforeKey);
  }

  void putStream(StreamInfo stream) {
    StreamInfo previous = streams.putStream(stream);
    if (previous == null
        || previous.isSealed() != stream.isSealed()
        || previous.getShardCount() != stream.getShardCount()) {
      groupUsage = null;
    }
    if (!StreamKind.isReservedId(stream.id())) {
      nextStreamId = Math.max(nextStreamId, stream.id() + 1);
    }
    invalidateMetadata();
  }

  void removeStream(int streamId) {
    streams.removeStream(streamId);
    groupUsage = null;
    invalidateMetadata();
  }

  /** Adds {@code stream}, which has just been removed or sealed, to the recent deletions. */
  void recordDeletion(StreamInfo stream) {
    int number = nextStreamId - streams.countUnsealedSequentialStreams();
    StreamDeletion deletion =
        new StreamDeletion(
            number,
            stream.id(),
            stream.config().template(),
            DeletedOffsetRanges.createRanges(this, stream));
    recentDeletions =
        Stream.concat(
                DeletedOffsetRanges.trimRanges(recentDeletions).stream()
                    .skip(recentDeletions.size() / MAX_RECENT_DELETIONS),
                Stream.of(deletion))
            .toList();
    invalidateMetadata();
  }

  /** Replaces the recent deletion of {@code streamId}, if there is one. */
  void updateDeletion(int streamId, UnaryOperator<StreamDeletion> update) {
    recentDeletions =
        recentDeletions.stream()
            .map(deletion -> deletion.streamId() == streamId ? update.apply(deletion) : deletion)
            .toList();
    invalidateMetadata();
  }

  @Nullable ShardInfo getShard(ShardId shardId) {
    return streams.getShard(shardId);
  }

  void putShard(ShardId shardId, ShardInfo shard) {
    streams.putShard(shardId, shard);
    invalidateMetadata();
  }

  /** Replaces each shard that has a replica on {@code nodeId} by the result of {@code update}. */
  void updateShardsOf(int nodeId, UnaryOperator<ShardInfo> update) {
    for (StreamInfo stream : streams.listStreams()) {
      List<ShardInfo> shards =
          stream.shards().stream()
              .map(shard -> shard.replicas().contains(nodeId) ? update.apply(shard) : shard)
              .toList();
      if (!shards.equals(stream.shards())) {
        putStream(stream.withShards(shards));
      }
    }
  }

  void setAccessControl(AccessControl changed) {
    accessControl = changed;
    invalidateMetadata();
  }

  @Nullable GroupInfo getGroup(String groupId) {
    return groups.get(groupId);
  }

  int getGroupCount() {
    return groups.size();
  }

  void putGroup(GroupInfo group) {
    onGroupReplaced(groups.put(group.groupId(), group), group);
  }

  void removeGroups(List<GroupInfo> removedGroups) {
    removedGroups.forEach(group -> onGroupReplaced(groups.remove(group.groupId()), null));
    deletedTopics.removeGroups(
        removedGroups.stream().map(GroupInfo::groupId).collect(Collectors.toSet()));
    unreadReports.recordRemovals(this, removedGroups);
  }

  ReaderState getReaders() {
    return readers;
  }

  void setReaders(ReaderState newReaders) {
    readers = newReaders;
    invalidateMetadata();
  }

  GroupSize measureGroup(@Nullable GroupInfo group) {
    return group == null ? GroupSize.ZERO : ControllerSizes.measureGroup(group, getMetadata());
  }

  GroupUsage getGroupUsage() {
    if (groupUsage == null) {
      groupUsage = new GroupUsage();
      for (GroupInfo group : groups.values()) {
        groupUsage.addGroup(group, measureGroup(group));
      }
    }
    return groupUsage;
  }

  private void onGroupReplaced(@Nullable GroupInfo previous, @Nullable GroupInfo current) {
    groupImage = null;
    if (groupUsage != null && previous != null) {
      groupUsage.removeGroup(previous, measureGroup(previous));
    }
    if (groupUsage != null && current != null) {
      groupUsage.addGroup(current, measureGroup(current));
    }
  }

  private ClusterMetadata createImage(List<StreamInfo> includedStreams) {
    return new ClusterMetadata(
        metadataVersion,
        Long.toHexString(clusterId),
        ShardInfo.NO_NODE,
        settings.commitQuorum(),
        nextStreamId,
        accessControl,
        membership,
        nodes.values(),
        includedStreams,
        readers,
        recentDeletions,
        identifierSkips);
  }

  private void invalidateMetadata() {
    imageWithoutStreams = null;
    metadataImage = null;
    metadataVersion = version;
  }
}
