package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.metadata.CommittedOffset;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.OffsetGap;
import io.onelog.metadata.StreamInfo;
import io.onelog.replication.Replica;
import io.onelog.server.Node;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.SimulatedMessage;
import io.onelog.simulation.history.TransactionEvent;
import io.onelog.simulation.history.Violation;
import io.onelog.testkit.SimulatedHost;
import io.onelog.tiering.layout.BackupKeys;
import io.onelog.tiering.restore.RestorePlanner;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Copies the store at a random moment amid faults, and restores another cluster from the copy, amid
 * faults too. That cluster must have the records that were acknowledged before the reported time,
 * at their offsets. No offset of the source may be used again, and no reader of the source may find
 * its position out of range.
 */
final class RestorePhase {
  private static final Duration MAX_COPY_DELAY = Duration.ofSeconds(15);
  private static final Duration MAX_CHANGE_AGE = Duration.ofSeconds(4);

  private final Simulation simulation;
  private final SimulatedCluster source;
  private final RandomGenerator random;
  private final @Nullable SensorWorkload sensors;
  private @Nullable RestoredCluster copy;
  private Consumer<RestoredCluster> sensorCheck = _ -> {};

  RestorePhase(Simulation simulation, RandomGenerator random, @Nullable SensorWorkload sensors) {
    this.sensors = sensors;
    this.simulation = simulation;
    this.source = simulation.getCluster();
    this.random = random;
  }

  void run(Runnable runFaults) {
    simulation.waitUntilResolved(
        "restore",
        () ->
            requireNonNull(source.getObjectStore()).getObjects().keySet().stream()
                    .anyMatch(
                        key ->
                            key.startsWith(BackupKeys.CONTROLLER_PREFIX)
                                && requireNonNull(source.getObjectStore()).isIntact(key))
                ? null
                : "the controller has no backup");
    Duration copyDelay = Draws.drawDuration(random, Duration.ofMillis(1), MAX_COPY_DELAY);
    if (sensors != null) {
      // The change falls between the backups of different shards.
      Duration changeAge = Draws.drawDuration(random, Duration.ofMillis(200), MAX_CHANGE_AGE);
      source.getSimulator().schedule(copyDelay, sensors::startChange);
      copyDelay = copyDelay.plus(changeAge);
    }
    source.getSimulator().schedule(copyDelay, this::copyStore);
    runFaults.run();
    simulation.recover();
    source.getSimulator().runUntil(() -> copy != null, MAX_COPY_DELAY.plus(MAX_CHANGE_AGE));
    RestoredCluster restored = requireNonNull(copy);
    if (Draws.drawChance(random, 25)) {
      restored.selection = RestorePlanner.Selection.LATEST;
    }
    RestorePlanner.Report report = restored.prepareVoters(Draws.drawChance(random, 20));
    restored.startNodesWithFaults();
    for (TopicPartition partition : source.getShape().getPartitions()) {
      boolean hasBackup =
          !report.shardsWithoutBackup().contains(partition.topic() + "/" + partition.partition());
      checkRecords(restored, partition, hasBackup ? report.plan().point().timeMillis() : 0);
      checkPositions(restored, partition);
    }
    checkTransactions(restored);
    sensorCheck.accept(restored);
    simulation.getCoverage().increment("phase.restore");
    if (report.plan().point().isCut()) {
      simulation.getCoverage().increment("restore.cuts");
    }
  }

  private void copyStore() {
    copy = new RestoredCluster(source);
    simulation.getOverlaps().recordUse(FeatureOverlaps.Feature.RESTORE);
    if (sensors != null) {
      sensorCheck = sensors.captureRestoreCheck();
    }
  }

  /** No restore reveals an aborted record, and that of a cut has whole transactions. */
  private void checkTransactions(RestoredCluster restored) {
    StreamInfo stream = restored.cluster.getMetadata().getStreamByName(TransactionEvent.TOPIC);
    if (stream == null) {
      return;
    }
    StreamAudit audit = new StreamAudit("restore", restored.kafka, stream);
    audit.requireNoAbortedRead(simulation.getTransactions());
    if (restored.isCut()
        && !stream.config().cleanup().isCompacted()
        && !simulation.getFaults().getStoreFaults().hasDisabledTiering(stream.name())) {
      simulation
          .getCoverage()
          .add(
              "restore.transactional_records_checked",
              audit.requireWholeTransactions(
                  simulation.getTransactions(), restored.getCompleteNanos(stream)));
    }
  }

  private void checkRecords(RestoredCluster restored, TopicPartition partition, long timeMillis) {
    NavigableMap<Long, SimulatedMessage> log = simulation.getHistory().getLog(partition);
    Replica leader = findLeader(restored, partition);
    long startOffset = leader.getLogStartOffset();
    long endOffset = findRestoredEndOffset(restored, partition);
    // Retention goes on in the restored cluster.
    if (!source.getShape().hasRetention()) {
      NavigableMap<Long, String> values =
          new TreeMap<>(restored.kafka.readAllValues(partition, startOffset));
      NavigableMap<Long, String> expected = new TreeMap<>();
      log.subMap(startOffset, Math.max(startOffset, endOffset))
          .forEach(
              (offset, message) ->
                  expected.put(offset, new String(message.createPayload(), UTF_8)));
      if (simulation.getFaults().getStoreFaults().hasDisabledTiering(partition.topic())) {
        // A backup without uploads has placeholders for the records after the last range.
        expected.tailMap(findPlaceholderOffset(restored, partition, values)).clear();
      }
      require(
          values.headMap(endOffset).equals(expected),
          partition + " has the offsets " + values.keySet() + ", expected " + expected.keySet());
      require(
          values
              .subMap(
                  endOffset, Math.max(endOffset, simulation.getHistory().getEndOffset(partition)))
              .isEmpty(),
          partition + " has reused an offset");
      require(
          startOffset == 0
              || endOffset == 0
              || simulation.getFaults().getStoreFaults().hasDisabledTiering(partition.topic()),
          partition + " starts at offset=" + startOffset);
      simulation.getCoverage().add("restore.records_checked", expected.size());
    }
    for (SimulatedMessage message : log.tailMap(endOffset).values()) {
      require(
          !message.isAcknowledged()
              || SimulatedHost.toTrueTimeMillis(message.getAcknowledgedNanos()) >= timeMillis
              || simulation.getCluster().hasHadWrongClock(),
          message + " was acknowledged before the reported time, and is lost");
      simulation.getCoverage().increment("restore.records_lost");
    }
    require(
        findLeader(restored, partition).getCommitOffset()
            >= simulation.getHistory().getEndOffset(partition),
        partition + " would reuse an offset");
  }

  /**
   * Returns {@code endOffset}, unless the restored records end where the ranges do. A stream that
   * uploads again may have added the placeholders to those.
   */
  private static long findPlaceholderOffset(
      RestoredCluster restored, TopicPartition partition, NavigableMap<Long, String> values) {
    long endOffset = findRestoredEndOffset(restored, partition);
    Long lastOffset = values.lowerKey(endOffset);
    long uploadedOffset = findLeader(restored, partition).getRemoteIndex().getEndOffset();
    boolean isUploading =
        requireNonNull(restored.cluster.getMetadata().getStreamByName(partition.topic()))
            .config()
            .getTiering()
            .isEnabled();
    return lastOffset != null
            && (uploadedOffset == lastOffset + 1 || (isUploading && uploadedOffset >= endOffset))
        ? lastOffset + 1
        : endOffset;
  }

  /** A read throws if its offset is out of range. */
  private void checkPositions(RestoredCluster restored, TopicPartition partition) {
    ShardId shardId = restored.cluster.getShardId(partition);
    long lastPosition =
        Math.max(
            findRestoredEndOffset(restored, partition),
            simulation.getHistory().getEndOffset(partition));
    restored.kafka.readAllValues(partition, lastPosition);
    Node node = requireNonNull(restored.cluster.getNodes(NodeRole.STORAGE).getFirst().getNode());
    for (GroupInfo group : node.getMetadataService().getClient().getGroups().getGroups()) {
      CommittedOffset committed = group.offsets().get(shardId);
      if (committed != null
          && committed.offset() >= 0
          && group.holdsStream(
              requireNonNull(restored.cluster.getMetadata().getStream(shardId.streamId())))) {
        require(
            committed.offset() <= lastPosition, group.groupId() + " has skipped to " + committed);
        restored.kafka.readAllValues(partition, committed.offset());
        simulation.getCoverage().increment("restore.group_offsets_checked");
      }
    }
  }

  private static long findRestoredEndOffset(RestoredCluster restored, TopicPartition partition) {
    OffsetGap gap =
        requireNonNull(restored.cluster.getMetadata().getStreamByName(partition.topic()))
            .gaps()
            .getLast();
    return requireNonNull(findLeader(restored, partition).getEndOffsetForEpoch(gap.lastLostEpoch()))
        .endOffset();
  }

  private static Replica findLeader(RestoredCluster restored, TopicPartition partition) {
    restored.startNodes();
    ShardId shardId = restored.cluster.getShardId(partition);
    return requireNonNull(
        requireNonNull(
                restored.cluster.findNode(restored.cluster.getMetadata().getLeaderId(shardId)))
            .getReplica(shardId));
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new Violation("restore", problem);
    }
  }
}
