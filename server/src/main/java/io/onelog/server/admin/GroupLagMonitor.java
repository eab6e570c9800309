package io.onelog.server.admin;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.RetentionHold;
import io.onelog.replication.UnreadRecordTotals;
import io.onelog.replication.UnreadRecords;
import io.onelog.server.admin.QueryResult.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows each group's lag per stream, in the shards that this node leads. The sum over the nodes
 * is the whole lag. Confined to the main loop.
 */
final class GroupLagMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(GroupLagMonitor.class);

  /**
   * A group is idle after this time without progress, or after a quarter of a shorter retention.
   */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private static final int SHARDS_PER_WORK_UNIT = 8;

  private record Key(String groupId, int streamId) {
    UnreadRecords toUnreadRecords(long recordCount) {
      return new UnreadRecords(RetentionHold.formatGroupHolder(groupId), streamId, recordCount);
    }
  }

  private record Progress(long lag, long offsetSum, long changedAtNanos) {}

  private final EventLoop loop;
  private final MetadataClient metadata;
  private final StorageAccess storage;

  private final SeriesGauge lagGauge;
  private final SeriesGauge idleGauge;
  private final Counter removedRecords;
  private final UnreadRecordTotals removedGroups;
  private Map<Key, Progress> progressByKey = Map.of();
  private List<UnreadRecords> idleGroups = List.of();
  private boolean isSampling;
  private GroupDirectory lastDirectory;

  /** The last images of the removed groups that await a sample of the shards' offsets. */
  private final List<GroupInfo> unmeasuredGroups = new ArrayList<>();

  private boolean isMeasuringRemovals;

  GroupLagMonitor(Environment environment, MetadataClient metadata, StorageAccess storage) {
    this.loop = environment.loop();
    this.metadata = metadata;
    this.storage = storage;

    lagGauge = new SeriesGauge(environment, "onelog.group.lag.records", "group");
    idleGauge = new SeriesGauge(environment, "onelog.group.idle.lag.records", "group");
    removedRecords = environment.metrics().counter("onelog.group.removed.unread.records");
    removedGroups = new UnreadRecordTotals(loop);
    lastDirectory = metadata.getGroups();
    metadata.addGroupListener(this::onGroupsChanged);
  }

  List<UnreadRecords> listIdleGroups() {
    return idleGroups;
  }

  List<UnreadRecords> listRemovedGroups() {
    return removedGroups.listTotals();
  }

  /** Starts a sample, which may take several loop cycles, unless one is running. */
  void takeSample(List<ReplicaReport> replicas) {
    if (!isSampling) {
      isSampling = true;
      new BudgetedJob(loop, new Sample(replicas)::runStep).runSteps();
    }
  }

  private void onGroupsChanged(GroupDirectory directory) {
    unmeasuredGroups.addAll(lastDirectory.listGroupsAbsentFrom(directory));
    lastDirectory = directory;
    measureRemovedGroups();
  }

  /** Takes its own sample, because the periodic one can be seconds older than the removal. */
  private void measureRemovedGroups() {
    if (isMeasuringRemovals || unmeasuredGroups.isEmpty()) {
      return;
    }
    isMeasuringRemovals = true;
    Iterator<GroupInfo> groups = List.copyOf(unmeasuredGroups).iterator();
    unmeasuredGroups.clear();
    storage.takeSample(
        sample -> {
          var leadersByStream = groupLeadersByStream(sample.replicas());
          new BudgetedJob(loop, () -> measureNextRemovedGroup(groups, leadersByStream)).runSteps();
        });
  }

  private boolean measureNextRemovedGroup(
      Iterator<GroupInfo> groups, Map<Integer, List<ReplicaReport>> leadersByStream) {
    if (!groups.hasNext()) {
      isMeasuringRemovals = false;
      measureRemovedGroups();
      return false;
    }
    GroupInfo group = groups.next();
    for (StreamInfo stream : group.listStreams(metadata.getMetadata())) {
      List<ReplicaReport> leaders = leadersByStream.getOrDefault(stream.id(), List.of());
      loop.getWorkBudget().charge(Math.ceilDiv(leaders.size(), SHARDS_PER_WORK_UNIT));
      long lag = measureProgress(group, leaders, null, loop.getMonotonicNanos()).lag();
      if (lag > 0) {
        reportRemovedGroup(new Key(group.groupId(), stream.id()).toUnreadRecords(lag));
      }
    }
    return true;
  }

  private static Map<Integer, List<ReplicaReport>> groupLeadersByStream(
      List<ReplicaReport> replicas) {
    return replicas.stream()
        .filter(ReplicaReport::isLeader)
        .collect(Collectors.groupingBy(replica -> replica.shardId().streamId()));
  }

  /** One pass over the groups. */
  private final class Sample {
    private final Map<Integer, List<ReplicaReport>> leadersByStream;
    private final long nowNanos = loop.getMonotonicNanos();
    private final Iterator<GroupInfo> groups = metadata.getGroups().getGroups().iterator();
    private final Map<Key, Progress> measured = new LinkedHashMap<>();
    private final Map<SeriesGauge.Series, Long> lags = new HashMap<>();
    private final Map<SeriesGauge.Series, Long> idleLags = new HashMap<>();
    private final List<UnreadRecords> idle = new ArrayList<>();

    Sample(List<ReplicaReport> replicas) {
      leadersByStream = groupLeadersByStream(replicas);
    }

    boolean runStep() {
      if (groups.hasNext()) {
        addGroup(groups.next());
      } else {
        progressByKey = measured;
        idleGroups = idle;
        lagGauge.setValues(lags);
        idleGauge.setValues(idleLags);
        isSampling = false;
      }
      return isSampling;
    }

    private void addGroup(GroupInfo group) {
      for (StreamInfo stream : group.listStreams(metadata.getMetadata())) {
        List<ReplicaReport> leaders = leadersByStream.get(stream.id());
        if (leaders == null) {
          continue;
        }
        loop.getWorkBudget().charge(Math.ceilDiv(leaders.size(), SHARDS_PER_WORK_UNIT));
        Key key = new Key(group.groupId(), stream.id());
        Progress progress = measureProgress(group, leaders, progressByKey.get(key), nowNanos);
        measured.put(key, progress);
        var series = new SeriesGauge.Series(group.groupId(), stream.name());
        lags.put(series, progress.lag());
        if (!group.protection().isProvisional()
            && group.holdsStream(stream)
            && nowNanos - progress.changedAtNanos() > getIdleTimeoutNanos(stream.config())) {
          idleLags.put(series, progress.lag());
          idle.add(key.toUnreadRecords(progress.lag()));
        }
      }
    }
  }

  private static Progress measureProgress(
      GroupInfo group, List<ReplicaReport> leaders, @Nullable Progress previous, long nowNanos) {
    long lag = 0;
    long offsetSum = 0;
    for (ReplicaReport leader : leaders) {
      long offset = group.getFirstUnreadOffset(leader.shardId());
      lag += Math.max(0, leader.commitOffset() - Math.max(offset, leader.startOffset()));
      offsetSum += offset;
    }
    return new Progress(
        lag,
        offsetSum,
        previous != null && lag > 0 && previous.offsetSum() == offsetSum
            ? previous.changedAtNanos()
            : nowNanos);
  }

  private static long getIdleTimeoutNanos(StreamConfig config) {
    return config.retentionMs() == StreamConfig.UNLIMITED
        ? IDLE_TIMEOUT.toNanos()
        : Math.min(IDLE_TIMEOUT.toNanos(), TimeUnit.MILLISECONDS.toNanos(config.retentionMs() / 4));
  }

  private void reportRemovedGroup(UnreadRecords unread) {
    removedGroups.addRecords(unread);
    removedRecords.increment((double) unread.recordCount());
    LOG.warn("A group with unread records has expired or was deleted: {}", unread);
  }
}
