package io.onelog.simulation.check;

import static java.util.Objects.requireNonNull;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.replication.Replica;
import io.onelog.replication.log.ShardSnapshot;
import io.onelog.replication.remote.RemoteRange;
import io.onelog.server.Node;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup has everything that was committed at the time that it states, the latest one of each
 * shard is complete at every moment, and a healthy cluster keeps writing them and deletes the
 * earlier ones. The same holds for cuts, each of which is one instant: every commit in it precedes
 * every commit outside it.
 */
final class BackupChecker extends Checker {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /**
   * When a commit was first seen.
   *
   * @param order its position among the commits of all shards
   * @param controllerVersion the greatest that a voter had applied, or -1 if that is unknown
   */
  private record Commit(long order, long controllerVersion) {}

  private final SimulatedCluster cluster;
  private final Coverage coverage;

  /** For each shard, the commit index by the true time at which it was first seen. */
  private final Map<ShardDirectory, NavigableMap<Long, Long>> commitIndexes = new HashMap<>();

  private final NavigableMap<Long, Long> metadataVersions = new TreeMap<>();
  private final Set<String> checkedKeys = new HashSet<>();

  /** The keys that each head needs. They are listed once, and looked up at every poll. */
  private final Map<String, List<String>> neededKeysByHead = new HashMap<>();

  private final Map<ShardDirectory, NavigableMap<Long, Commit>> commitsByIndex = new HashMap<>();

  /** The keys that the backups after {@link #requiredTimeMillis} have superseded. */
  private @Nullable Set<String> supersededKeys;

  private ControllerStateMachine cutState = new ControllerStateMachine();
  private long commitCount;
  private final UploadBacklog backlog = new UploadBacklog();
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
    if (key == null
        || decodeObject(BackupObject.ControllerSnapshot.class, key).timeMillis()
            < requiredTimeMillis) {
      return "the controller has no backup after timeMillis=" + requiredTimeMillis;
    }
    String cutKey = findLatestKey(BackupKeys.CUTS_PREFIX);
    if (hasCuts()
        && (cutKey == null
            || decodeObject(BackupObject.ControllerSnapshot.class, cutKey).timeMillis()
                < requiredTimeMillis)) {
      return "the cluster has no cut after timeMillis="
          + requiredTimeMillis
          + "; upload backlogs are at "
          + backlog.listUploadOffsets(cluster, cluster.getMetadata());
    }
    if (supersededKeys == null) {
      supersededKeys = listSupersededKeys(key, cutKey);
    }
    supersededKeys.retainAll(getStore().getObjects().keySet());
    return supersededKeys.isEmpty() ? null : "later backups have superseded " + supersededKeys;
  }

  private boolean hasCuts() {
    return cluster.getNodes().stream()
        .map(SimulatedNode::getNode)
        .anyMatch(node -> node != null && node.getVersionGate().isActive(ClusterVersion.V4));
  }

  private Set<String> listSupersededKeys(String controllerKey, @Nullable String cutKey) {
    NavigableMap<String, byte[]> objects = getStore().getObjects();
    Set<String> keys =
        new TreeSet<>(objects.subMap(BackupKeys.CONTROLLER_PREFIX, controllerKey).keySet());
    if (cutKey != null) {
      keys.addAll(objects.subMap(BackupKeys.CUTS_PREFIX, cutKey).keySet());
    }
    for (ShardDirectory directory : listDirectories()) {
      String prefix = BackupKeys.formatShardPrefix(directory);
      String headKey = requireNonNull(findLatestKey(prefix));
      objects.subMap(prefix, headKey).keySet().stream()
          .filter(BackupKeys::isHeadKey)
          .forEach(keys::add);
      String cutHeadKey = cutKey == null ? null : findCutHeadKey(directory, cutKey);
      keys.addAll(
          objects
              .subMap(
                  prefix,
                  cutHeadKey == null
                      ? BackupKeys.getParentPrefix(headKey)
                      : BackupKeys.getCutPrefix(cutHeadKey))
              .keySet());
    }
    coverage.add("backups.superseded_keys_awaited", keys.size());
    return keys;
  }

  private void recordCommit(SimulatedNode node, Replica replica) {
    ShardDirectory directory = ShardDirectory.find(node.getMetadata(), replica.getShardId());
    // A restored stream continues the directory of a deleted one, and repeats its lost indexes.
    if (directory != null && directory.shardId().equals(replica.getShardId())) {
      recordIncrease(
          commitIndexes.computeIfAbsent(directory, _ -> new TreeMap<>()), replica.getCommitIndex());
      NavigableMap<Long, Commit> commits =
          commitsByIndex.computeIfAbsent(directory, _ -> new TreeMap<>());
      if (commits.ceilingKey(replica.getCommitIndex()) == null) {
        commits.put(replica.getCommitIndex(), new Commit(commitCount++, findControllerVersion()));
      }
    }
  }

  private long findControllerVersion() {
    long version = 0;
    for (SimulatedNode voter : cluster.getNodes(NodeRole.CONTROLLER)) {
      Node node = voter.getNode();
      ControllerStateMachine state =
          node == null || !voter.isRunning() ? null : node.getMetadataService().findCurrentState();
      if (state == null) {
        return -1;
      }
      version = Math.max(version, state.getVersion());
    }
    return version;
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
    checkLatestCut();
    String key = findLatestKey(BackupKeys.CONTROLLER_PREFIX);
    if (key != null && checkedKeys.add(key)) {
      BackupObject.ControllerSnapshot backup =
          decodeObject(BackupObject.ControllerSnapshot.class, key);
      ControllerStateMachine state = new ControllerStateMachine();
      state.restoreSnapshot(backup.snapshot());
      checkTime(key, backup.timeMillis(), state.getVersion(), metadataVersions);
    }
  }

  private void checkLatestCut() {
    String key = findLatestKey(BackupKeys.CUTS_PREFIX);
    if (key == null) {
      return;
    }
    boolean isNew = checkedKeys.add(key);
    if (isNew) {
      cutState = new ControllerStateMachine();
      cutState.restoreSnapshot(decodeObject(BackupObject.ControllerSnapshot.class, key).snapshot());
    }
    ClusterMetadata metadata = cutState.getMetadata();
    Map<ShardDirectory, Long> lastIndexes = new LinkedHashMap<>();
    for (StreamInfo stream : metadata.getStreams()) {

      stream.forEachShard(
          (shardId, shard) -> {
            ShardDirectory directory = requireNonNull(ShardDirectory.find(metadata, shardId));
            BackupObject.CutHead head = checkCutPart(directory, key);
            // A loss repeats indexes, and a local stream has no entries in the store.
            if (shard.leaderEpoch() < ShardInfo.LOSS_EPOCH_STEP
                && stream.gaps().isEmpty()
                && !head.isLocal()) {
              lastIndexes.put(directory, head.lastIndex());
            }
          });
    }
    if (isNew && metadata.getIdentifierSkips().isEmpty()) {
      checkInstant(key, lastIndexes);
    }
  }

  private BackupObject.CutHead checkCutPart(ShardDirectory directory, String cutKey) {
    String headKey = findCutHeadKey(directory, cutKey);
    require(headKey != null, "the latest cut ", cutKey, " lacks ", directory);
    BackupObject.CutHead head = decodeObject(BackupObject.CutHead.class, requireNonNull(headKey));
    for (int index = 0; index < head.partCount(); index++) {
      requireObject(
          headKey, BackupKeys.getCutPrefix(headKey) + BackupKeys.formatEntriesName(index));
    }
    checkObjects(directory, headKey, head.base());
    return head;
  }

  private void checkInstant(String key, Map<ShardDirectory, Long> lastIndexes) {
    long version = cutState.getVersion();
    long lastIncludedOrder = -1;
    long firstExcludedOrder = Long.MAX_VALUE;
    for (Map.Entry<ShardDirectory, Long> shard : lastIndexes.entrySet()) {
      NavigableMap<Long, Commit> commits =
          commitsByIndex.getOrDefault(shard.getKey(), new TreeMap<>());
      Map.Entry<Long, Commit> included = commits.floorEntry(shard.getValue());
      Map.Entry<Long, Commit> excluded = commits.higherEntry(shard.getValue());
      if (included != null) {
        require(
            included.getValue().controllerVersion() <= version,
            key,
            " has ",
            included,
            " of ",
            shard.getKey(),
            ", and an older controller");
        lastIncludedOrder = Math.max(lastIncludedOrder, included.getValue().order());
      }
      if (excluded != null) {
        long laterVersion = excluded.getValue().controllerVersion();
        require(
            laterVersion < 0 || laterVersion >= version,
            key,
            " lacks ",
            excluded,
            " of ",
            shard.getKey(),
            ", and has a newer controller");
        firstExcludedOrder = Math.min(firstExcludedOrder, excluded.getValue().order());
      }
    }
    require(
        lastIncludedOrder < firstExcludedOrder,
        key,
        " has commit ",
        lastIncludedOrder,
        ", and lacks the earlier commit ",
        firstExcludedOrder);
    coverage.increment("backups.cuts_checked");
  }

  private @Nullable String findCutHeadKey(ShardDirectory directory, String cutKey) {
    String cutName = BackupKeys.getCutName(cutKey);
    return streamKeys(BackupKeys.formatShardPrefix(directory))
        .filter(key -> BackupKeys.isCutHeadKey(key, cutName) && isIntact(key))
        .findFirst()
        .orElse(null);
  }

  /** A deposed leader's head may be the only one of a restore, so every head must be true. */
  private void checkShard(ShardDirectory directory) {
    List<String> keys =
        streamKeys(BackupKeys.formatShardPrefix(directory))
            .filter(key -> BackupKeys.isHeadKey(key) && isIntact(key))
            .toList();
    for (String key : keys) {
      BackupObject.ShardHead head = decodeObject(BackupObject.ShardHead.class, key);
      if (checkedKeys.add(key) && head.stream().gaps().isEmpty()) {
        checkTime(
            key,
            head.timeMillis(),
            head.log().snapshotIndex(),
            commitIndexes.getOrDefault(directory, new TreeMap<>()));
      }
      if (key.equals(keys.getFirst())) {
        checkObjects(directory, key, head);
      }
    }
  }

  private void checkObjects(ShardDirectory directory, String key, BackupObject.ShardHead head) {
    neededKeysByHead
        .computeIfAbsent(key, _ -> listNeededKeys(directory, key, head))
        .forEach(neededKey -> requireObject(key, neededKey));
  }

  private List<String> listNeededKeys(
      ShardDirectory directory, String key, BackupObject.ShardHead head) {
    List<String> keys = new ArrayList<>();
    String prefix = BackupKeys.getParentPrefix(key);
    for (int index = 0; index < head.log().partCount(); index++) {
      keys.add(prefix + BackupKeys.formatEntriesName(index));
    }
    keys.add(prefix + BackupKeys.SNAPSHOT_NAME);
    byte[] state = requireObject(key, prefix + BackupKeys.SNAPSHOT_NAME);
    ShardSnapshot snapshot;
    try {
      snapshot =
          ShardSnapshot.decode(
              new Snapshot(head.log().snapshotIndex(), BackupObject.decodePart(key, state)));
    } catch (IOException failure) {
      throw new Violation(getName(), failure.toString());
    }
    keys.addAll(
        listRangeKeys(
            key,
            directory,
            snapshot.getRemoteIndex().ranges(),
            Math.max(snapshot.getLogStartOffset(), snapshot.getRemoteIndex().startOffset())));
    return keys;
  }

  private List<String> listRangeKeys(
      String headKey, ShardDirectory directory, List<RemoteRange> ranges, long startOffset) {
    List<String> keys = new ArrayList<>();
    for (RemoteRange range : ranges) {
      if (range.entries().endOffset() > startOffset) {
        String key = directory.getKey(range);
        keys.add(key);
        if (range.isManifest()) {
          RangeManifest manifest = RangeManifest.decode(requireObject(headKey, key));
          keys.addAll(listRangeKeys(headKey, directory, manifest.ranges(), startOffset));
        }
      }
    }
    return keys;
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
        .filter(stream -> stream.holdsSessions() || ClusterShape.hasFiniteLoad(stream.name()))
        .forEach(
            stream ->
                stream.forEachShard(
                    (shardId, _) ->
                        directories.add(requireNonNull(ShardDirectory.find(metadata, shardId)))));
    return directories;
  }

  /** Returns the latest intact head of a shard, or backup of the controller. */
  private @Nullable String findLatestKey(String prefix) {
    return streamKeys(prefix)
        .filter(
            key ->
                (!key.startsWith(BackupKeys.SHARDS_PREFIX) || BackupKeys.isHeadKey(key))
                    && isIntact(key))
        .findFirst()
        .orElse(null);
  }

  /** Returns the keys under {@code prefix}, the latest first. */
  private Stream<String> streamKeys(String prefix) {
    return getStore()
        .getObjects()
        .subMap(prefix, true, prefix + "~", false)
        .descendingKeySet()
        .stream();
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
