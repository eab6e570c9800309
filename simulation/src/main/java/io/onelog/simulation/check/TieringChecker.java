package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.replication.remote.RemoteIndex;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedLimits;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.ObjectName;
import io.onelog.tiering.layout.RangeManifest;
import io.onelog.tiering.layout.ShardDirectory;
import io.onelog.tiering.layout.StoreKeys;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * No index lists an object that the store does not hold intact, no replica takes the start of its
 * disk for the start of the log, and the store ends with exactly the objects that the logs need.
 */
final class TieringChecker extends Checker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** What the replicas of one shard have shown so far. */
  private static final class ShardRecord {
    long logStartOffset;

    /** It rises when the stream is restored after its deletion. */
    int streamId;

    /** The greatest epoch so far. The running nodes may all know less. */
    int leaderEpoch;

    /** The keys that committed indexes have listed. Each stays until the log start passes it. */
    final Set<String> committedKeys = new HashSet<>();
  }

  private final SimulatedCluster cluster;
  private final UploadBacklog backlog = new UploadBacklog();
  private final Coverage coverage;
  private final Map<ShardDirectory, ShardRecord> shards = new LinkedHashMap<>();
  private final Map<Replica, RemoteIndex> checkedIndexes = new WeakHashMap<>();
  private final Map<Replica, RemoteIndex> committedIndexes = new WeakHashMap<>();
  private final Set<String> verifiedKeys = new HashSet<>();
  private final Map<Integer, Long> lastAliveNanosByStream = new HashMap<>();
  private final Set<Integer> deletedStreamIds = new HashSet<>();
  private boolean hadWrongClock;

  TieringChecker(SimulatedCluster cluster, Coverage coverage) {
    super("tiering");
    this.cluster = cluster;
    this.coverage = coverage;
    SimulatedObjectStore store = cluster.getObjectStore();
    if (store != null) {
      store.setDeletionListener(this::checkDeletion);
      cluster.addCommitObserver(this::checkReplica);
      pollNodes();
    }
  }

  @Override
  public void onEvent(Event event) {}

  private void pollNodes() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollNodes);
    for (SimulatedNode node : cluster.getNodes()) {
      node.listReplicaManagers()
          .forEach(loop -> loop.getReplicas().forEach(replica -> checkReplica(node, replica)));
      hadWrongClock |= node.getHost().isClockWrong();
      shards.values().stream()
          .map(shard -> shard.streamId)
          .filter(node.getMetadata()::isStreamDeleted)
          .forEach(deletedStreamIds::add);
      Node running = node.getNode();
      if (running != null
          && node.isRunning()
          && running.getMetadataService().getClient().isUpToDate()) {
        node.getMetadata()
            .getStreams()
            .forEach(
                stream ->
                    lastAliveNanosByStream.put(stream.id(), cluster.getSimulator().getNowNanos()));
      }
    }
  }

  private void checkReplica(SimulatedNode node, Replica replica) {
    ShardDirectory directory = ShardDirectory.find(node.getMetadata(), replica.getShardId());
    if (directory == null) {
      return;
    }
    int streamId = replica.getShardId().streamId();
    ShardRecord shard =
        shards.compute(
            directory,
            (_, known) -> known == null || known.streamId < streamId ? new ShardRecord() : known);
    if (streamId < shard.streamId) {
      return;
    }
    shard.streamId = streamId;
    RemoteIndex index = replica.getRemoteIndex();
    shard.logStartOffset = Math.max(shard.logStartOffset, replica.getLogStartOffset());
    shard.leaderEpoch = Math.max(shard.leaderEpoch, replica.getLeaderEpoch());
    checkLogStart(node, replica);
    if (replica.getLocalStartOffset() > replica.getLogStartOffset() && replica.isStateCurrent()) {
      coverage.increment("tiering.evicted_logs_checked");
    }
    if (!replica.isLeader() || !isStreamAlive(shard)) {
      return;
    }
    if (replica.getLeaderEpoch() == shard.leaderEpoch
        && !index.equals(checkedIndexes.put(replica, index))) {
      listKeys(directory, index.ranges(), shard.logStartOffset);
    }
    if (replica.getCommitIndex() == replica.getLastIndex()
        && !index.equals(committedIndexes.put(replica, index))) {
      shard.committedKeys.addAll(listKeys(directory, index.ranges(), shard.logStartOffset));
    }
  }

  /** With the default retention, the clients' streams lose no record. */
  private void checkLogStart(SimulatedNode node, Replica replica) {
    StreamInfo stream = node.getMetadata().getStream(replica.getShardId().streamId());
    if (stream != null
        && ClusterShape.TOPICS.contains(stream.name())
        && stream.config().retentionBytes() == StreamConfig.UNLIMITED
        && stream.config().retentionMs() == StreamConfig.DEFAULT_RETENTION_MS
        && !stream.config().cleanup().isCompacted()) {
      require(
          replica.getLogStartOffset() == 0,
          node,
          " has logStartOffset=",
          replica.getLogStartOffset(),
          " in shard ",
          replica.getShardId());
    }
  }

  private boolean isStreamAlive(ShardRecord shard) {
    return !deletedStreamIds.contains(shard.streamId);
  }

  /** Returns the keys of {@code ranges} and their parts that end after {@code startOffset}. */
  private Set<String> listKeys(
      ShardDirectory directory, List<RemoteRange> ranges, long startOffset) {
    Set<String> keys = new TreeSet<>();
    for (RemoteRange range : ranges) {
      if (range.entries().endOffset() > startOffset) {
        String key = directory.getKey(range);
        byte[] object = getObjects().get(key);
        require(object != null, "an index lists ", key, ", which the store lacks");
        if (verifiedKeys.add(key)) {
          require(
              requireNonNull(cluster.getObjectStore()).isIntact(key),
              "an index lists the corrupt object ",
              key);
          coverage.increment(
              range.isManifest() ? "tiering.manifests_checked" : "tiering.ranges_checked");
        }
        keys.add(key);
        if (range.isManifest()) {
          keys.addAll(
              listKeys(
                  directory, RangeManifest.decode(requireNonNull(object)).ranges(), startOffset));
        }
      }
    }
    return keys;
  }

  private void checkDeletion(String key) {
    ObjectName name = ObjectName.parseKey(key);
    shards.forEach(
        (directory, shard) -> {
          if (name == null
              || !key.startsWith(directory.getPrefix())
              || name.endOffset() <= shard.logStartOffset) {
            return;
          }
          if (!shard.committedKeys.contains(key)) {
            coverage.increment("tiering.orphans_deleted");
            return;
          }
          require(
              !isStreamAlive(shard), key, " was deleted at logStartOffset=", shard.logStartOffset);
          coverage.increment("tiering.deleted_stream_objects");
          long aliveNanos = lastAliveNanosByStream.getOrDefault(shard.streamId, 0L);
          Duration age = Duration.ofNanos(cluster.getSimulator().getNowNanos() - aliveNanos);
          // The observed deletion may be late by a lease. AgeChecker covers wrong clocks.
          require(
              age.compareTo(SimulatedLimits.DELETED_STREAM_RETENTION.dividedBy(2)) > 0
                  || hadWrongClock,
              key,
              " was deleted only ",
              age,
              " after its stream");
        });
  }

  @Override
  public @Nullable String findObligation() {
    ClusterMetadata metadata = cluster.getMetadata();
    if (cluster.getObjectStore() == null) {
      return null;
    }
    Set<String> extraKeys = new TreeSet<>(getObjects().keySet());
    extraKeys.removeIf(key -> key.startsWith("nodes/") || key.startsWith(StoreKeys.OWNERS_PREFIX));
    // A deleted stream keeps no backup. BackupChecker requires the deletion of superseded ones.
    extraKeys.removeIf(
        key ->
            key.startsWith(BackupKeys.CONTROLLER_PREFIX) || key.startsWith(BackupKeys.CUTS_PREFIX));
    extraKeys.removeIf(
        key ->
            key.startsWith(BackupKeys.SHARDS_PREFIX)
                && metadata.getStoredStreams().stream()
                    .anyMatch(stream -> key.contains(stream.uuid().toString())));
    for (StreamInfo stream : metadata.getStreams()) {
      if (!ClusterShape.hasFiniteLoad(stream.name())) {
        extraKeys.removeIf(key -> key.contains(stream.uuid().toString()));
        continue;
      }
      for (int index = 0; index < stream.getShardCount(); index++) {
        ShardId shardId = new ShardId(stream.id(), index);
        SimulatedNode node = cluster.findNode(metadata.getLeaderId(shardId));
        Replica leader = node == null ? null : node.getReplica(shardId);
        if (leader == null || !leader.isLeader()) {
          return "shard " + shardId + " has no leader";
        }
        long uploadOffset =
            Math.max(leader.getRemoteIndex().getEndOffset(), leader.getLogStartOffset());
        if (stream.config().getTiering().isEnabled()
            && !stream.config().cleanup().isCompacted()
            && uploadOffset < leader.getCommitOffset()) {
          return "shard " + shardId + " is uploaded only up to offset=" + uploadOffset;
        }
        extraKeys.removeAll(
            listKeys(
                requireNonNull(ShardDirectory.find(metadata, shardId)),
                leader.getRemoteIndex().ranges(),
                findNeededOffset(leader)));
        String prefix = requireNonNull(ShardDirectory.find(metadata, shardId)).getPrefix();
        extraKeys.removeIf(
            key ->
                key.startsWith(prefix)
                    && holdsLostEntries(requireNonNull(ObjectName.parseKey(key)), stream, leader));
      }
      extraKeys.removeIf(key -> belongsToLostShard(key, stream));
    }
    if (isRetentionPaused()) {
      extraKeys.removeIf(
          key ->
              metadata.getStreams().stream()
                  .noneMatch(stream -> key.contains(stream.uuid().toString())));
    }
    return extraKeys.isEmpty()
        ? null
        : "no log needs "
            + extraKeys
            + "; upload backlogs are at "
            + backlog.listUploadOffsets(cluster, metadata);
  }

  /** What was uploaded after the backup of a restored stream stays until it expires. */
  private static boolean holdsLostEntries(ObjectName name, StreamInfo stream, Replica leader) {
    return stream.gaps().stream()
        .anyMatch(
            gap ->
                name.writerEpoch() <= gap.lastLostEpoch()
                    && name.endOffset() < gap.endOffset()
                    && name.endOffset()
                        >= requireNonNull(leader.getEndOffsetForEpoch(gap.lastLostEpoch()))
                            .endOffset());
  }

  /**
   * A backup from before an addition of shards restores {@code stream} without them. Their objects
   * hold lost entries too: see {@code lost-shard-objects-never-expire} in the known issues.
   */
  private static boolean belongsToLostShard(String key, StreamInfo stream) {
    String prefix =
        ShardDirectory.STREAMS_PREFIX + stream.getOriginalId() + "-" + stream.uuid() + "/";
    ObjectName name = ObjectName.parseKey(key);
    if (name == null || !key.startsWith(prefix)) {
      return false;
    }
    int shardIndex = Integer.parseInt(key, prefix.length(), key.indexOf('-', prefix.length()), 10);
    return shardIndex >= stream.getShardCount()
        && stream.gaps().stream().anyMatch(gap -> name.writerEpoch() <= gap.lastLostEpoch());
  }

  /** The first record may refer to a retained message's copy at the end of the range before it. */
  private static long findNeededOffset(Replica leader) {
    long startOffset = leader.getLogStartOffset();
    boolean needsPreviousRange =
        leader.getRemoteIndex().startOffset() < startOffset
            && leader.getStateMachine().getRetentionPolicy().findFirstNeededOffset(startOffset)
                == startOffset - 1;
    return needsPreviousRange ? startOffset - 1 : startOffset;
  }

  /** Without a majority of clocks no age grows, so the objects of deleted streams remain. */
  private boolean isRetentionPaused() {
    return cluster.hasSeveralWrongClocks()
        && cluster.getNodes(NodeRole.STORAGE).stream()
            .filter(SimulatedNode::isRunning)
            .map(node -> node.getProcess().getClock())
            .anyMatch(
                clock ->
                    clock.getElapsedMillis() - clock.getRetentionReference().nowMillis()
                        > SimulatedLimits.DELETED_STREAM_RETENTION.toMillis());
  }

  private NavigableMap<String, byte[]> getObjects() {
    return requireNonNull(cluster.getObjectStore()).getObjects();
  }
}
