package io.onelog.server.admin;

import io.onelog.core.Environment;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.UnreadRecords;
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

/**
 * Follows each group's lag per stream, in the shards that this node leads. The sum over the nodes
 * is the whole lag. Confined to the main loop.
 */
final class GroupLagMonitor {

  /**
   * A group is idle after this time without progress, or after a quarter of a shorter retention.
   */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private static final int SHARDS_PER_WORK_UNIT = 8;

  private record Key(String groupId, int streamId) {
    UnreadRecords toUnreadRecords(long recordCount) {
      return new UnreadRecords(UnreadRecords.formatGroupHolder(groupId), streamId, recordCount);
    }
  }

  private record Progress(long lag, long offsetSum, long changedAtNanos) {}

  private final EventLoop loop;
  private final MetadataClient metadata;

  private final SeriesGauge lagGauge;
  private final SeriesGauge idleGauge;

  private Map<Key, Progress> progressByKey = Map.of();
  private List<UnreadRecords> idleGroups = List.of();
  private boolean isSampling;

  GroupLagMonitor(Environment environment, MetadataClient metadata) {
    this.loop = environment.loop();
    this.metadata = metadata;

    lagGauge = new SeriesGauge(environment, "onelog.group.lag.records", "group");
    idleGauge = new SeriesGauge(environment, "onelog.group.idle.lag.records", "group");
  }

  List<UnreadRecords> listIdleGroups() {
    return idleGroups;
  }

  /** Starts a sample, which may take several loop cycles, unless one is running. */
  void takeSample(StorageSample storage) {
    if (!isSampling) {
      isSampling = true;
      new BudgetedJob(loop, new Sample(storage)::runStep).runSteps();
    }
  }

  private static Map<Integer, List<ReplicaReport>> groupLeadersByStream(
      List<ReplicaReport> replicas) {
    return replicas.stream()
        .filter(ReplicaReport::isLeader)
        .collect(Collectors.groupingBy(replica -> replica.shardId().streamId()));
  }

  /** One pass over the groups. */
  private final class Sample {
    private final StorageSample storage;
    private final Map<Integer, List<ReplicaReport>> leadersByStream;
    private final long nowNanos = loop.getMonotonicNanos();
    private final Iterator<GroupInfo> groups = metadata.getGroups().getGroups().iterator();
    private final Map<Key, Progress> measured = new LinkedHashMap<>();
    private final Map<SeriesGauge.Series, Long> lags = new HashMap<>();
    private final Map<SeriesGauge.Series, Long> idleLags = new HashMap<>();
    private final List<UnreadRecords> idle = new ArrayList<>();

    Sample(StorageSample storage) {
      this.storage = storage;
      leadersByStream = groupLeadersByStream(storage.replicas());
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
        Progress progress =
            measureProgress(group, storage, leaders, progressByKey.get(key), nowNanos);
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
      GroupInfo group,
      StorageSample storage,
      List<ReplicaReport> leaders,
      @Nullable Progress previous,
      long nowNanos) {
    long lag = 0;
    long offsetSum = 0;
    for (ReplicaReport leader : leaders) {
      long offset = group.getFirstUnreadOffset(leader.shardId());
      lag +=
          storage
              .getSkippedOffsets(leader.shardId())
              .countRecords(Math.max(offset, leader.startOffset()), leader.commitOffset());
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
}
