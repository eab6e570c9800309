package io.onelog.simulation;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.StreamInfo;
import io.onelog.simulation.client.Workload;
import io.onelog.simulation.client.kafka.KeyOrderConsumer;
import io.onelog.simulation.client.kafka.ScriptedKafkaClient;
import io.onelog.simulation.client.kafka.TransactionalProducer;
import io.onelog.simulation.client.mqtt.SensorClients;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.history.SensorEvent;
import io.onelog.simulation.history.SensorHistory;
import io.onelog.simulation.history.TransactionEvent;
import io.onelog.simulation.history.TransactionHistory;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@link SensorClients} and a {@link KeyOrderConsumer} to a {@link RandomScenario}, and has a
 * {@link SensorOperator} change their stream shortly before and after faults. The stream has either
 * subscribers or a transactional producer, because a stream with both cannot be split.
 */
final class SensorWorkload {
  static final String CHECKER_NAME = "sensors";

  private static final Duration MAX_CHANGE_DELAY = Duration.ofMillis(300);
  private static final int MAX_DELETION_COUNT = 2;

  /** A multiple of every shard count that the stream can reach. */
  private static final int SHARD_COUNT_MULTIPLE = 24;

  private final Simulation simulation;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final SplittableRandom random;
  private final SensorHistory history = new SensorHistory();
  private final TransactionHistory transactions = new TransactionHistory();
  private final SensorClients clients;
  private final SensorOperator operator;
  private final boolean hasTransactions;
  private final boolean mayRemoveRecords;
  private final int changePercent;
  private final int deletionPercent;

  /** Null until the first {@link #completeChanges}, and from a deletion until the next. */
  private @Nullable KeyOrderConsumer consumer;

  private @Nullable TransactionalProducer producer;
  private int streamId;
  private int deletionCount;
  private boolean isWriting;
  private boolean mayChange;

  SensorWorkload(Simulation simulation, SplittableRandom random) {
    this.simulation = simulation;
    this.cluster = simulation.getCluster();
    this.workload = simulation.getWorkload();
    this.random = random;
    hasTransactions = Draws.drawChance(random, 30);
    mayRemoveRecords = Draws.drawChance(random, 30);
    changePercent = Draws.drawValue(random, 5, 15, 30);
    deletionPercent = Draws.drawValue(random, 0, 15, 30);
    SensorOperator.Outcomes outcomes =
        hasTransactions
            ? SensorOperator.Outcomes.NEVER
            : Draws.drawElement(random, List.of(SensorOperator.Outcomes.values()));
    operator =
        new SensorOperator(
            cluster,
            simulation.getCoverage(),
            random.split(),
            hasTransactions ? TransactionEvent.PARTITION_COUNT : random.nextInt(1, 3),
            outcomes,
            mayRemoveRecords);
    clients = new SensorClients(workload, history);
    clients.addPublishers(2, true);
    if (hasTransactions) {
      producer =
          workload.addClient(
              "sensor-transactions",
              context ->
                  new TransactionalProducer(
                      context,
                      SensorScenario.STREAM_NAME,
                      SensorWorkload::findUnmovedKey,
                      () -> isWriting,
                      event -> transactions.recordEvent(event, context.getNowNanos())));
    } else {
      clients.addSubscriber("+");
      clients.addSubscriber(Draws.drawElement(random, List.of("+", "once0")));
      clients.addViewer("+");
      if (outcomes != SensorOperator.Outcomes.NEVER) {
        simulation
            .getHistory()
            .recordEvent(
                new SensorEvent.SubscribersAdded(
                    clients.listSubscriberIds(), outcomes == SensorOperator.Outcomes.ALWAYS));
      }
    }
    workload.setBurstListener(this::startBurst);
  }

  /** Waits until the stream exists and no split is in progress. The cluster must be healthy. */
  void completeChanges() {
    mayChange = false;
    if (operator.findPendingWork() != null) {
      simulation.waitUntilResolved(CHECKER_NAME, operator::findPendingWork);
      simulation.recover();
    }
    if (consumer == null) {
      startLoad();
    }
    mayChange = true;
  }

  /** Checks what a deletion has left, if there was one, and starts the group at the log start. */
  private void startLoad() {
    SensorOperator.Deletion deletion = operator.getDeletion();
    if (deletion != null) {
      stopWriting();
      if (mayRemoveRecords) {
        simulation.waitUntilResolved(CHECKER_NAME, operator::disableRetention);
        simulation.recover();
      }
      StreamAudit audit = auditStream();
      Map<String, List<Integer>> promised =
          history.listAcknowledgedBefore(
              RestoredCluster.toSimulatedNanos(cluster, deletion.restoredTimeMillis));
      if (hasAllRecordsInBackups()) {
        simulation
            .getCoverage()
            .add("sensors.restored_records_checked", audit.requireSequences(promised));
      }
      history.endInterruption();
      // See stream-restore-aborts-commit in the known issues.
      transactions.markAllOptional();
      if (producer != null) {
        producer.onTopicReturned();
      }
      audit.listMinRetainedSequences(false, promised).forEach(history::requireRetained);
      clients.reconnectReceivers();
      simulation.waitWhileProgressing(CHECKER_NAME, clients::findObligation);
    }
    streamId = getStream().id();
    consumer =
        clients.addConsumer(
            SensorScenario.STREAM_NAME, getStream().getShardCount(), operator.isReplayOrdered());
    simulation.waitUntilResolved(CHECKER_NAME, simulation::findSlowRequest);
    isWriting = true;
    clients.setPublishing(true);
  }

  /** Stops the load, and requires that every reader gets all that it is owed. */
  void finish() {
    completeChanges();
    mayChange = false;
    stopWriting();
    clients.reconnectReceivers();
    simulation.waitWhileProgressing(CHECKER_NAME, clients::findObligation);
    if (!mayRemoveRecords) {
      StreamAudit audit = auditStream();
      audit.requireSequences(history.listAcknowledgedBefore(Long.MAX_VALUE));
      audit.requireWholeTransactions(transactions, Long.MAX_VALUE);
    }
  }

  /** Starts a change now, if the stream exists. */
  void startChange() {
    StreamInfo stream = operator.findStream();
    if (stream == null || !mayChange) {
      return;
    }
    if (consumer != null
        && deletionCount < MAX_DELETION_COUNT
        && Draws.drawChance(random, deletionPercent)) {
      deletionCount++;
      history.startInterruption();
      clients.removeConsumer();
      consumer = null;
      if (producer != null) {
        producer.expectLostBatches();
      }
      operator.deleteStream(stream);
    } else if (Draws.drawChance(random, 45) && clients.hasAcknowledgment()) {
      operator.splitStream(stream);
    } else {
      operator.changeSettings(stream);
    }
  }

  /** Returns the check of a cluster that is restored from the objects that the store has now. */
  Consumer<RestoredCluster> captureRestoreCheck() {
    int copiedStreamId = consumer == null ? -1 : streamId;
    Map<String, Set<Integer>> heldPacketIds = clients.listHeldPacketIds();
    SensorHistory copiedHistory = history.copyAcknowledgments();
    return restored -> {
      StreamInfo stream =
          restored.cluster.getMetadata().getStreamByName(SensorScenario.STREAM_NAME);
      RestoredSensors sensors = new RestoredSensors(restored, clients, random);
      if (stream != null) {
        StreamAudit audit = new StreamAudit("restore", restored.kafka, stream);
        audit.requireNoAbortedRead(transactions);
        long endNanos = restored.getCompleteNanos(stream);
        Map<String, List<Integer>> promised =
            copiedStreamId == stream.id()
                ? copiedHistory.listAcknowledgedBefore(endNanos)
                : Map.of();
        sensors.requireRetained(
            audit.listMinRetainedSequences(
                restored.isCut() && stream.gaps().size() == 1, promised));
        if (copiedStreamId == stream.id() && hasAllRecordsInBackups()) {
          simulation
              .getCoverage()
              .add("restore.sequences_checked", audit.requireSequences(promised));
          if (restored.isCut()) {
            audit.requireWholeTransactions(transactions, endNanos);
          }
        }
      }
      sensors.run(heldPacketIds);
      simulation.getCoverage().increment("restore.sensors_resumed");
    };
  }

  /** Returns a key that stays in the initial shard {@code index} through every split. */
  private static String findUnmovedKey(int index) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "account" + number)
        .filter(
            key -> Utils.toPositive(Utils.murmur2(Utils.utf8(key))) % SHARD_COUNT_MULTIPLE == index)
        .findFirst()
        .orElseThrow();
  }

  private void startBurst() {
    clients.startBurst(random);
    if (Draws.drawChance(random, changePercent)) {
      cluster
          .getSimulator()
          .schedule(
              Draws.drawDuration(random, Duration.ofMillis(1), MAX_CHANGE_DELAY),
              this::startChange);
    }
  }

  private void stopWriting() {
    isWriting = false;
    clients.setPublishing(false);
    simulation.waitWhileProgressing(CHECKER_NAME, clients::findUnfinishedPublish);
  }

  private StreamAudit auditStream() {
    StreamAudit audit =
        new StreamAudit(
            CHECKER_NAME,
            new ScriptedKafkaClient(cluster, simulation.getHistory(), simulation.getCoverage()),
            getStream());
    audit.requireNoAbortedRead(transactions);
    return audit;
  }

  private boolean hasAllRecordsInBackups() {
    return !mayRemoveRecords
        && !simulation.getFaults().getStoreFaults().hasDisabledTiering(SensorScenario.STREAM_NAME);
  }

  private StreamInfo getStream() {
    return requireNonNull(operator.findStream());
  }
}
