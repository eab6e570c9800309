package io.onelog.simulation.history;

import io.onelog.core.time.ClusterClock;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.clock.ClockConfig;
import io.onelog.testkit.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.apache.kafka.common.TopicPartition;

/** Observes the conditions under which P3 lets a subscription start early in a skipped shard. */
public final class StartTimeLimits {
  /** Covers the delay of a leader's announcement, and the drift of clocks within a run. */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(500).toNanos();

  /** Covers the repetition of announcements, and the timeout of the next barrier. */
  private static final long MAX_ANNOUNCEMENT_AGE_NANOS = Duration.ofSeconds(10).toNanos();

  private record Leader(int epoch, long metadataVersion) {}

  private final Simulator simulator;
  private final Map<TopicPartition, TreeMap<Long, Leader>> leadersByShard = new HashMap<>();
  private final TreeMap<Long, Long> minVersionsByTime = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));
  private final TreeMap<Long, Boolean> agreementByTime =
      new TreeMap<>(Map.of(Long.MIN_VALUE, true));
  private final Map<ClusterClock, Long> offsetsByClock = new WeakHashMap<>();
  private long metadataVersion = -1;
  private long lastProcessStartNanos;
  private long lastClockChangeNanos = Long.MIN_VALUE;

  StartTimeLimits(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Records the {@code latest} metadata, and the oldest version that a storage node has. */
  public void recordMetadata(ClusterMetadata latest, long minVersion) {
    recordChange(minVersionsByTime, minVersion);
    if (latest.getVersion() <= metadataVersion) {
      return;
    }
    metadataVersion = latest.getVersion();
    for (StreamInfo stream : latest.getStreams()) {
      for (int index = 0; index < stream.getShardCount(); index++) {
        recordLeader(new TopicPartition(stream.name(), index), stream.shards().get(index));
      }
    }
  }

  /** Records the {@code clocks} of the running storage nodes. */
  public void recordClocks(List<ClusterClock> clocks) {
    recordChange(agreementByTime, clocks.stream().allMatch(StartTimeLimits::isAgreed));
    for (ClusterClock clock : clocks) {
      long offsetMillis = clock.getTimeMillis() - clock.getMonotonicMillis();
      Long previousMillis = offsetsByClock.get(clock);
      if (previousMillis == null && clock.hasSeenAgreement()) {
        lastProcessStartNanos = simulator.getNowNanos();
        offsetsByClock.put(clock, offsetMillis);
      } else if (previousMillis != null
          && Duration.ofMillis(offsetMillis - previousMillis).abs().toNanos()
              > MAX_DELAY_NANOS / 2) {
        lastClockChangeNanos = simulator.getNowNanos();
        offsetsByClock.put(clock, offsetMillis);
      }
    }
  }

  /**
   * Returns whether a subscription made from {@code fromNanos} to {@code toNanos} may get a record
   * that {@code shard}, skipped since {@code outageNanos}, committed by {@code committedNanos}.
   */
  boolean allowsEarlyDelivery(
      TopicPartition shard, long outageNanos, long committedNanos, long fromNanos, long toNanos) {
    var leader = leadersByShard.getOrDefault(shard, new TreeMap<>()).floorEntry(committedNanos);
    long announcedNanos = Math.min(outageNanos, committedNanos) - MAX_ANNOUNCEMENT_AGE_NANOS;
    boolean isAnnounced =
        lastProcessStartNanos < announcedNanos
            && (leader == null || leader.getKey() < announcedNanos);
    long toleranceNanos =
        MAX_DELAY_NANOS + (isAnnounced ? 0 : ClockConfig.DEFAULT.maxSkew().toNanos());
    return fromNanos - committedNanos <= toleranceNanos
        || lastClockChangeNanos >= announcedNanos
        || lacksAgreement(committedNanos - MAX_DELAY_NANOS, toNanos)
        || (leader != null
            && minVersionsByTime.floorEntry(fromNanos).getValue()
                < leader.getValue().metadataVersion());
  }

  private boolean lacksAgreement(long fromNanos, long toNanos) {
    return agreementByTime
        .subMap(agreementByTime.floorKey(fromNanos), true, toNanos, true)
        .containsValue(false);
  }

  private void recordLeader(TopicPartition partition, ShardInfo shard) {
    TreeMap<Long, Leader> leaders = leadersByShard.computeIfAbsent(partition, _ -> new TreeMap<>());
    if (shard.hasLeader()
        && (leaders.isEmpty() || leaders.lastEntry().getValue().epoch() != shard.leaderEpoch())) {
      leaders.put(simulator.getNowNanos(), new Leader(shard.leaderEpoch(), metadataVersion));
    }
  }

  private <T> void recordChange(NavigableMap<Long, T> valuesByTime, T value) {
    if (!valuesByTime.lastEntry().getValue().equals(value)) {
      valuesByTime.put(simulator.getNowNanos(), value);
    }
  }

  private static boolean isAgreed(ClusterClock clock) {
    return clock.getAgreedMillis() >= clock.getTimeMillis();
  }
}
