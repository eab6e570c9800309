package io.onelog.simulation;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.Coverage;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;

/**
 * Counts in the coverage which features a run uses, as {@code feature.NAME}, and which pairs it
 * uses within {@link #WINDOW} of each other, as {@code overlap.NAME+NAME}.
 */
final class FeatureOverlaps {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** About the time for which a change is in progress, or in only some of the backups. */
  private static final Duration WINDOW = Duration.ofSeconds(3);

  enum Feature {
    DELETION,
    MOVE,
    /** A stream has been restored, or the store has been copied to restore the cluster. */
    RESTORE,
    SETTINGS,
    /** The cluster has three sites. */
    SITES,
    SPLIT,
    TRANSACTION,
    /** The cluster runs an earlier version. */
    UPGRADE;

    String getCoverageName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final Map<Feature, Long> lastUseNanos = new EnumMap<>(Feature.class);
  private ClusterMetadata previous = ClusterMetadata.EMPTY;
  private long commitCount;

  FeatureOverlaps(SimulatedCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.coverage = coverage;
    pollCluster();
  }

  static String formatOverlap(Feature first, Feature second) {
    return first.compareTo(second) > 0
        ? formatOverlap(second, first)
        : "overlap." + first.getCoverageName() + "+" + second.getCoverageName();
  }

  void recordUse(Feature feature) {
    long nowNanos = cluster.getSimulator().getNowNanos();
    coverage.increment("feature." + feature.getCoverageName());
    lastUseNanos.put(feature, nowNanos);
    lastUseNanos.forEach(
        (other, nanos) -> {
          if (other != feature && nowNanos - nanos <= WINDOW.toNanos()) {
            coverage.increment(formatOverlap(feature, other));
          }
        });
  }

  private void pollCluster() {
    cluster.getSimulator().schedule(POLL_INTERVAL, this::pollCluster);
    ClusterMetadata metadata = cluster.getMetadata();
    if (metadata.getSessionStream() == null || metadata.getVersion() < previous.getVersion()) {
      return;
    }
    long previousCommitCount = commitCount;
    commitCount = coverage.getCounts().getOrDefault("transaction.commits", 0L);
    Map<Feature, Boolean> uses = new EnumMap<>(Feature.class);
    uses.put(Feature.TRANSACTION, commitCount > previousCommitCount);
    uses.put(Feature.SITES, cluster.getShape().rackCount() == SilentSitePhase.SITE_COUNT);
    uses.put(Feature.MOVE, metadata.streamShards().anyMatch(shard -> shard.move() != null));
    uses.put(Feature.UPGRADE, !metadata.getMembership().upgrade().isActive(ClusterVersion.NEWEST));
    uses.put(
        Feature.DELETION,
        previous.getStreams().stream().anyMatch(stream -> metadata.isStreamDeleted(stream.id())));
    for (StreamInfo stream : metadata.getStreams()) {
      StreamInfo known = previous.getStream(stream.id());
      uses.merge(Feature.RESTORE, known == null && !stream.gaps().isEmpty(), Boolean::logicalOr);
      uses.merge(
          Feature.SETTINGS,
          known != null && !known.config().equals(stream.config()),
          Boolean::logicalOr);
      uses.merge(
          Feature.SPLIT,
          stream.getRouting().isSplitting()
              || (known != null
                  && known.getShardCount() < stream.getShardCount()
                  && stream.getRouting().isParent(0)),
          Boolean::logicalOr);
    }
    uses.entrySet().stream().filter(Map.Entry::getValue).forEach(use -> recordUse(use.getKey()));
    previous = metadata;
  }
}
