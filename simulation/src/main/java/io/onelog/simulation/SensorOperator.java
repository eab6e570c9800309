package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.metadata.CleanupConfig;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.EventSetting;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamConfig;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Splits the stream of {@link SensorClients}, changes its settings, deletes it, and restores it or
 * creates it again, whatever faults are active. It repeats only what brings the stream back.
 */
final class SensorOperator {
  private static final Logger LOG = LoggerFactory.getLogger(SensorOperator.class);
  private static final Duration STEP_INTERVAL = Duration.ofMillis(200);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_SHARD_COUNT = 8;

  /** The deletion of the stream with {@code streamId}, which is repeated until it is known. */
  static final class Deletion {
    final int streamId;
    final long startNanos;
    final boolean restores;

    /** The time up to which a restore has claimed to be complete, or 0. */
    long restoredTimeMillis;

    private long nextAttemptNanos;
    private boolean isBackupGone;

    private Deletion(int streamId, long startNanos, boolean restores) {
      this.streamId = streamId;
      this.startNanos = startNanos;
      this.restores = restores;
    }
  }

  /** Whether the stream has outcomes. */
  enum Outcomes {
    /** Outcomes forbid the split of a stream to which Kafka producers write. */
    NEVER,
    ALWAYS,
    SWITCHED
  }

  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final RandomGenerator random;
  private final Outcomes outcomes;
  private final boolean mayRemoveRecords;
  private final int initialShardCount;
  private @Nullable Deletion deletion;

  /** Creates the stream, unless it exists. */
  SensorOperator(
      SimulatedCluster cluster,
      Coverage coverage,
      RandomGenerator random,
      int initialShardCount,
      Outcomes outcomes,
      boolean mayRemoveRecords) {
    this.cluster = cluster;
    this.coverage = coverage;
    this.random = random;
    this.outcomes = outcomes;
    this.mayRemoveRecords = mayRemoveRecords;
    this.initialShardCount = initialShardCount;
    continueChanges();
  }

  /** Returns the stream, or null while it is absent or about to be deleted. */
  @Nullable StreamInfo findStream() {
    StreamInfo stream = cluster.getMetadata().getStreamByName(SensorScenario.STREAM_NAME);
    return stream == null || (deletion != null && stream.id() <= deletion.streamId) ? null : stream;
  }

  /** Returns what remains of the changes, or null. */
  @Nullable String findPendingWork() {
    StreamInfo stream = findStream();
    if (stream == null) {
      return "the stream of the sensors is absent";
    }
    return stream.findOpenGrowthRequest() != null || stream.getRouting().isSplitting()
        ? stream.growthRequest() + " has led to " + stream.getRouting()
        : null;
  }

  /** Returns the last deletion, or null if there was none. */
  @Nullable Deletion getDeletion() {
    return deletion;
  }

  void splitStream(StreamInfo stream) {
    int shardCount = stream.getShardCount() * Draws.drawValue(random, 2, 2, 3);
    if (shardCount <= MAX_SHARD_COUNT) {
      submitCommand(new Command.AddShards(stream.name(), shardCount, false, List.of()));
    }
  }

  /** None of the changes lets a group or a subscriber miss a record. */
  void changeSettings(StreamInfo stream) {
    StreamConfig config = stream.config();
    updateConfig(
        stream,
        switch (random.nextInt(mayRemoveRecords ? 6 : 3)) {
          case 0 -> config.withSegments(config.segments().withMaxOpenMs(random.nextInt(1, 3_000)));
          case 1, 2 ->
              outcomes != Outcomes.SWITCHED
                  ? config.withPinned(!config.isPinned())
                  : config.withEvents(
                      stream.areEventsEnabled() ? EventSetting.OFF : EventSetting.ON);
          case 3 -> config.withRetentionBytes(Draws.drawValue(random, 1, 1, -1));
          case 4 -> config.withRetentionMs(Draws.drawValue(random, 100, 2_000, -1));
          default ->
              config.withCleanup(
                  config
                      .cleanup()
                      .withPolicy(
                          config.cleanup().isCompacted()
                              ? CleanupConfig.Policy.DELETE
                              : CleanupConfig.Policy.COMPACT));
        });
  }

  /**
   * Retention could overtake a group that has no offsets yet. Returns null once it is off, and
   * otherwise requests that.
   */
  @Nullable String disableRetention() {
    StreamInfo stream = requireNonNull(findStream());
    StreamConfig expected =
        stream
            .config()
            .withRetentionBytes(StreamConfig.UNLIMITED)
            .withRetentionMs(StreamConfig.UNLIMITED);
    if (stream.config().equals(expected)) {
      return null;
    }
    updateConfig(stream, expected);
    return "the stream still has " + stream.config();
  }

  /**
   * Returns false if a child has deleted a record: see {@code truncated-child-precedes-parent} in
   * the known issues.
   */
  boolean isReplayOrdered() {
    StreamInfo stream = requireNonNull(findStream());
    for (int index = 0; index < stream.getShardCount(); index++) {
      for (SimulatedNode node : cluster.getNodes()) {
        Replica replica = node.getReplica(new ShardId(stream.id(), index));
        if (replica != null
            && stream.getRouting().findParent(index) != null
            && replica.skipRestoreGap(stream.getBaseOffset(index).offset())
                < replica.getLogStartOffset()) {
          coverage.increment("sensors.unordered_replays");
          return false;
        }
      }
    }
    return true;
  }

  private void updateConfig(StreamInfo stream, StreamConfig config) {
    submitCommand(new Command.UpdateStreamConfig(stream.id(), stream.config(), config));
  }

  void deleteStream(StreamInfo stream) {
    long nowNanos = cluster.getSimulator().getNowNanos();
    deletion =
        new Deletion(
            stream.id(),
            nowNanos,
            cluster.getObjectStore() != null && Draws.drawChance(random, 80));
    deletion.nextAttemptNanos =
        nowNanos + Draws.drawDuration(random, STEP_INTERVAL, Duration.ofSeconds(2)).toNanos();
    submitCommand(new Command.DeleteStream(stream.id()));
  }

  private void continueChanges() {
    cluster.getSimulator().schedule(STEP_INTERVAL, this::continueChanges);
    ClusterMetadata metadata = cluster.getMetadata();
    if (findStream() != null || metadata.getSessionStream() == null) {
      return;
    }
    if (deletion != null && !metadata.isStreamDeleted(deletion.streamId)) {
      submitCommand(new Command.DeleteStream(deletion.streamId));
    } else if (deletion == null || !deletion.restores || deletion.isBackupGone) {
      submitCommand(
          SensorScenario.createStreamCommand(
              initialShardCount,
              outcomes == Outcomes.ALWAYS ? EventSetting.ON : EventSetting.DEFAULT));
    } else if (cluster.getSimulator().getNowNanos() >= deletion.nextAttemptNanos) {
      restoreStream(deletion);
    }
  }

  private void restoreStream(Deletion deleted) {
    SimulatedNode node = Draws.drawElement(random, cluster.getNodes(NodeRole.STORAGE));
    if (node.getNode() == null || !node.isRunning() || mustAwaitAllNodes()) {
      return;
    }
    deleted.nextAttemptNanos = cluster.getSimulator().getNowNanos() + REQUEST_TIMEOUT.toNanos();
    node.restoreStream(
        SensorScenario.STREAM_NAME,
        deleted.streamId,
        outcome -> {
          recordResult("RestoreStream", outcome, outcome.result());
          deleted.nextAttemptNanos = 0;
          deleted.isBackupGone |=
              Set.of(CommandResult.Status.NOT_FOUND, CommandResult.Status.VERSION_INACTIVE)
                  .contains(outcome.result().status());
          if (outcome.result().isOk() && outcome.emptyShardIndexes().isEmpty()) {
            deleted.restoredTimeMillis = outcome.timeMillis();
          }
        });
  }

  /** Before version 6, a shard that is elected without a replica has one vote for a while. */
  private boolean mustAwaitAllNodes() {
    return !cluster.getMetadata().getMembership().upgrade().isActive(ClusterVersion.V6)
        && cluster.findHealthProblem() != null;
  }

  private void submitCommand(Command command) {
    cluster
        .followRedirect(Draws.drawElement(random, cluster.getNodes()))
        .submitCommand(
            command, result -> recordResult(command.getClass().getSimpleName(), command, result));
  }

  private void recordResult(String name, Object request, CommandResult result) {
    LOG.info("{}: {} {}", request, result.status(), result.message());
    coverage.increment("sensors.%s{status=%s}".formatted(name, result.status()));
  }
}
