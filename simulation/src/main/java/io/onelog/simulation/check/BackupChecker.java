package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.replication.Replica;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.simulation.history.Event;
import io.onelog.simulation.history.Violation;
import io.onelog.storage.Snapshot;
import io.onelog.testkit.SimulatedHost;
import io.onelog.testkit.SimulatedObjectStore;
import io.onelog.tiering.backup.BackupObject;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.layout.RangeManifest;
import io.onelog.tiering.layout.ShardDirectory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A backup has everything that was committed at the time that it states, the latest one of each
 * shard is complete at every moment, and a healthy cluster keeps writing them.
 */
final class BackupChecker extends Checker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /** For each shard, the commit index by the true time at which it was first seen. */
  private final Map<ShardDirectory, NavigableMap<Long, Long>> commitIndexes = new HashMap<>();

  private final NavigableMap<Long, Long> metadataVersions = new TreeMap<>();
  private final Set<String> checkedKeys = new HashSet<>();

  private long requiredTimeMillis;

  BackupChecker(SimulatedCluster cluster, Coverage coverage) {
    super("backups");
    this.cluster = cluster;
    this.coverage = coverage;
    if (cluster.getObjectStore() != null) {
      cluster.addCommitObserver(this::recordCommit);
      pollStore();
    }
  }

  @Override
  public void onEvent(Event event) {}

  @Override
  public @Nullable String findObligation() {
    if (cluster.getObjectStore() == null || cluster.hasHadWrongClock()) {
      return null;
    }
    requiredTimeMillis = requiredTimeMillis == 0 ? getTrueMillis() : requiredTimeMillis;
    for (ShardDirectory directory : listDirectories()) {
      String key = findLatestKey(BackupKeys.formatShardPrefix(directory));
      if (key == null
          || decodeObject(BackupObject.ShardHead.class, key).timeMillis() < requiredTimeMillis) {
        return directory + " has no backup after timeMillis=" + requiredTimeMillis;
      }
    }
    String key = findLatestKey(BackupKeys.CONTROLLER_PREFIX);
    return key == null
            || decodeObject(BackupObject.ControllerSnapshot.class, key).timeMillis()
                < requiredTimeMillis
        ? "the controller has no backup after timeMillis=" + requiredTimeMillis
        : null;
  }

  private void recordCommit(SimulatedNode node, Replica replica) {
    ShardDirectory directory = ShardDirectory.find(node.getMetadata(), replica.getShardId());
    // A restored stream continues the directory of a deleted one, and repeats its lost indexes.
    if (directory != null && directory.shardId().equals(replica.getShardId())) {
      recordIncrease(
          commitIndexes.computeIfAbsent(directory, _ -> new TreeMap<>()), replica.getCommitIndex());
    }
  }

  private void recordIncrease(NavigableMap<Long, Long> valuesByTime, long value) {
    if (valuesByTime.isEmpty() || value > valuesByTime.lastEntry().getValue()) {
      valuesByTime.put(getTrueMillis(), value);
    }
  }

  private void pollStore() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollStore);

    recordIncrease(metadataVersions, cluster.getMetadata().getVersion());
    listDirectories().forEach(this::checkShard);
    String key = findLatestKey(BackupKeys.CONTROLLER_PREFIX);
    if (key != null && checkedKeys.add(key)) {
      BackupObject.ControllerSnapshot backup =
          decodeObject(BackupObject.ControllerSnapshot.class, key);
      ControllerStateMachine state = new ControllerStateMachine();
      state.restoreSnapshot(backup.snapshot());
      checkTime(key, backup.timeMillis(), state.getVersion(), metadataVersions);
    }
  }

  private void checkShard(ShardDirectory directory) {
    String key = findLatestKey(BackupKeys.formatShardPrefix(directory));
    if (key == null) {
      return;
    }
    BackupObject.ShardHead head = decodeObject(BackupObject.ShardHead.class, key);
    if (checkedKeys.add(key) && head.stream().gaps().isEmpty()) {
      checkTime(
          key,
          head.timeMillis(),
          head.log().snapshotIndex(),
          commitIndexes.getOrDefault(directory, new TreeMap<>()));
    }
    String prefix = BackupKeys.getParentPrefix(key);
    for (int index = 0; index < head.log().partCount(); index++) {
      requireObject(key, prefix + BackupKeys.formatEntriesName(index));
    }
    requireObject(key, prefix + BackupKeys.SNAPSHOT_NAME);
    ShardSnapshot snapshot =
        ShardSnapshot.decode(
            new Snapshot(
                head.log().snapshotIndex(),
                decodeObject(BackupObject.Part.class, prefix + BackupKeys.SNAPSHOT_NAME).bytes()));
    checkRanges(
        key,
        directory,
        snapshot.getRemoteIndex().ranges(),
        Math.max(snapshot.getLogStartOffset(), snapshot.getRemoteIndex().startOffset()));
  }

  private void checkRanges(
      String headKey, ShardDirectory directory, List<RemoteRange> ranges, long startOffset) {
    for (RemoteRange range : ranges) {
      if (range.entries().endOffset() > startOffset) {
        byte[] object = requireObject(headKey, directory.getKey(range));
        if (range.isManifest()) {
          checkRanges(headKey, directory, RangeManifest.decode(object).ranges(), startOffset);
        }
      }
    }
  }

  private void checkTime(
      String key, long timeMillis, long index, NavigableMap<Long, Long> indexesByTime) {
    Map.Entry<Long, Long> committed = indexesByTime.lowerEntry(timeMillis);
    if (committed != null && !cluster.hasHadWrongClock()) {
      require(
          index >= committed.getValue(),
          key,
          " ends at index=",
          index,
          ", but ",
          committed.getValue(),
          " was committed ",
          timeMillis - committed.getKey(),
          " ms before its time");
      coverage.increment("backups.times_checked");
    }
  }

  private byte[] requireObject(String headKey, String key) {
    require(
        isIntact(key),
        "the latest backup ",
        headKey,
        " needs ",
        key,
        ", which is missing or corrupt");
    return requireNonNull(getStore().getObjects().get(key));
  }

  private List<ShardDirectory> listDirectories() {
    ClusterMetadata metadata = cluster.getMetadata();
    List<ShardDirectory> directories = new ArrayList<>();
    metadata.getStreams().stream()
        // The clients of other streams keep creating and deleting them.
        .filter(
            stream ->
                stream.holdsSessions()
                    || ClusterShape.TOPICS.contains(stream.name())
                    || stream.name().equals(ClusterShape.HISTORY))
        .forEach(
            stream ->
                stream.forEachShard(
                    (shardId, _) ->
                        directories.add(requireNonNull(ShardDirectory.find(metadata, shardId)))));
    return directories;
  }

  /** Returns the latest intact head of a shard, or backup of the controller. */
  private @Nullable String findLatestKey(String prefix) {
    return getStore()
        .getObjects()
        .subMap(prefix, true, prefix + "~", false)
        .descendingKeySet()
        .stream()
        .filter(
            key ->
                (prefix.equals(BackupKeys.CONTROLLER_PREFIX) || BackupKeys.isHeadKey(key))
                    && isIntact(key))
        .findFirst()
        .orElse(null);
  }

  private boolean isIntact(String key) {
    return getStore().getObjects().containsKey(key) && getStore().isIntact(key);
  }

  private <T extends BackupObject> T decodeObject(Class<T> type, String key) {
    try {
      return BackupObject.decode(type, key, getStore().getObjects().get(key));
    } catch (IOException failure) {
      throw new Violation(getName(), failure.toString());
    }
  }

  private long getTrueMillis() {
    return SimulatedHost.toTrueTimeMillis(cluster.getSimulator().getNowNanos());
  }

  private SimulatedObjectStore getStore() {
    return requireNonNull(cluster.getObjectStore());
  }
}
