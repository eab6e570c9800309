package io.onelog.transaction.server;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.loop.Cancellable;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.capacity.HolderLimits;
import io.onelog.metadata.capacity.StateBudget;
import io.onelog.replication.Replica;
import io.onelog.stream.protocol.TransactionCheck;
import io.onelog.transaction.protocol.CoordinatorOperation;
import io.onelog.transaction.protocol.CoordinatorResult;
import io.onelog.transaction.protocol.CoordinatorResult.Status;
import io.onelog.transaction.protocol.ProducerEpoch;
import io.onelog.transaction.protocol.TransactionState;
import io.onelog.transaction.protocol.TransactionalId;
import io.onelog.transaction.server.Transitions.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves the transactional ids of one shard during one leadership. */
final class Coordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(Coordinator.class);
  private static final Duration TIMEOUT_CHECK_INTERVAL = Duration.ofMillis(250);
  private static final int PAGE_BYTES = 64 << 10;
  private static final int MAX_EXPIRIES_PER_CHECK = 256;

  /** Bounds the size of a log entry. */
  private static final int MAX_GROUP_COUNT = 128;

  /** The rest of the heap share is kept for the transactions of existing ids. */
  private static final int NEW_ID_PERCENT = 75;

  /** Small holders' new ids fit up to 107%, which no large holder reaches. */
  private static final HolderLimits HOLDER_LIMITS = new HolderLimits(32, 100, 103, 110);

  private final CoordinatorContext context;
  private final Replica replica;
  private final int leaderEpoch;
  private final IdTable table;
  private final CoordinatorLog log;
  private final TransactionCompleter completer;
  private final Cancellable timeoutCheck;
  private final AbortTimes abortTimes;

  Coordinator(CoordinatorContext context, Replica replica, IdTable table) {
    this.context = context;
    this.replica = replica;
    this.leaderEpoch = replica.getLeaderEpoch();
    this.table = table;
    abortTimes = new AbortTimes(context.getLoop().getClock().getElapsedMillis());
    log = new CoordinatorLog(replica, table);
    completer = new TransactionCompleter(context, replica, table, log);
    timeoutCheck = context.getLoop().schedulePeriodic(TIMEOUT_CHECK_INTERVAL, this::checkTimeouts);
  }

  void start() {
    completer.recoverTransactions();
    for (TransactionalId id : table.listActiveIds()) {
      TransactionalId fenced = fenceIfRolledBack(id);
      if (!fenced.equals(id)) {
        storeId(id, fenced);
      }
    }
  }

  private TransactionalId fenceIfRolledBack(TransactionalId id) {
    // A leader of an earlier version records no initialization.
    return context.environment().getVersionGate().isActive(ClusterVersion.V4)
        ? completer.createTransitions().fenceIfRolledBack(id)
        : id;
  }

  void close() {
    timeoutCheck.cancel();
    log.close();
    completer.expireOperations(Long.MAX_VALUE);
  }

  CoordinatorLog getLog() {
    return log;
  }

  int getLeaderEpoch() {
    return leaderEpoch;
  }

  void handleOperation(CoordinatorOperation operation, Consumer<CoordinatorResult> callback) {
    String name = operation.transactionalId();
    Consumer<CoordinatorResult> responder = result -> sendConfirmed(result, callback);
    switch (operation) {
      case CoordinatorOperation.InitProducer init -> initProducer(init, responder);
      case CoordinatorOperation.AddParticipants add ->
          changeId(
              name,
              (rules, id) ->
                  rules.includeParticipants(
                      id, add.producer(), add.shardIds(), add.groupIds(), true),
              responder);
      case CoordinatorOperation.StageOffsets stage -> stageOffsets(stage, callback);
      case CoordinatorOperation.EndTransaction end ->
          changeId(name, (rules, id) -> rules.endTransaction(id, end), responder);
      case CoordinatorOperation.AbortTransaction abort ->
          changeId(name, (rules, id) -> rules.abortTransaction(id, abort), responder);
      case CoordinatorOperation.DescribeId _ ->
          responder.accept(
              CoordinatorResult.createListing(Stream.ofNullable(table.getId(name)).toList()));
      case CoordinatorOperation.ListIds _ -> responder.accept(listPage(name));
    }
  }

  /**
   * Even a deposed leader may confirm a shard, whose marker then has that number or a later one.
   */
  void checkShard(TransactionCheck check, Consumer<CoordinatorResult> callback) {
    ProducerEpoch producer = new ProducerEpoch(check.producerId(), check.producerEpoch());
    changeId(
        check.transactionalId(),
        (rules, id) ->
            rules.includeParticipants(
                id, producer, List.of(check.shard()), List.of(), check.addsShard()),
        result -> {
          if (result.isOk()) {
            log.awaitCommit(
                isCommitted -> callback.accept(isCommitted ? result : createUnavailable()));
          } else {
            sendConfirmed(result, callback);
          }
        });
  }

  private void initProducer(
      CoordinatorOperation.InitProducer init, Consumer<CoordinatorResult> responder) {
    if (init.timeoutMs() <= 0 || init.timeoutMs() > context.config().maxTimeout().toMillis()) {
      responder.accept(CoordinatorResult.createFailure(Status.INVALID_TIMEOUT));
    } else if (table.getId(init.transactionalId()) != null) {
      changeId(init.transactionalId(), (rules, id) -> rules.initProducer(id, init), responder);
    } else if (!replica.isWritable()) {
      responder.accept(createUnavailable());
    } else {
      TransactionalId id = completer.createTransitions().createId(init);
      if (tryMakeRoom(id.measureBytes(), NEW_ID_PERCENT, id)) {
        log.putId(id);
        responder.accept(CoordinatorResult.createForId(Status.OK, id));
      } else {
        responder.accept(CoordinatorResult.createFailure(Status.FULL));
      }
    }
  }

  /** The controller stages the offsets while the entry that adds their group is replicated. */
  private void stageOffsets(
      CoordinatorOperation.StageOffsets stage, Consumer<CoordinatorResult> callback) {
    changeId(
        stage.transactionalId(),
        (rules, id) -> {
          Outcome outcome =
              rules.includeParticipants(
                  id, stage.producer(), List.of(), List.of(stage.groupId()), stage.addsGroup());
          return outcome.status() == Status.OK && mayPrecedeAbort(stage, id)
              ? new Outcome(Status.UNCONFIRMED, id)
              : outcome;
        },
        result -> {
          if (!result.isOk()) {
            sendConfirmed(result, callback);
            return;
          }
          Command.TransactionOrigin origin =
              completer.createOrigin(stage.transactionalId(), result.transactionNumber());
          context
              .metadata()
              .submit(
                  new Command.StageOffsets(
                      stage.groupId(), origin, stage.generation(), stage.offsets(), stage.member()),
                  staged ->
                      log.awaitCommit(
                          isCommitted ->
                              callback.accept(
                                  isCommitted ? toResult(staged, result) : createUnavailable())));
        });
  }

  /** Returns whether {@code stage} may belong to an aborted transaction of the same epoch. */
  private boolean mayPrecedeAbort(CoordinatorOperation.StageOffsets stage, TransactionalId id) {
    return stage.earliestSendMs() != 0
        && id.marker().equals(id.producer())
        && stage.earliestSendMs() < abortTimes.getTimeMs(id.name());
  }

  private static CoordinatorResult toResult(CommandResult staged, CoordinatorResult success) {
    return switch (staged.status()) {
      case OK -> success;
      case CONFLICT -> CoordinatorResult.createFailure(Status.STALE_GENERATION);
      case SUPERSEDED -> CoordinatorResult.createFailure(Status.SUPERSEDED);
      case LIMIT_EXCEEDED -> CoordinatorResult.createFailure(Status.OFFSETS_TOO_LARGE);
      default -> createUnavailable();
    };
  }

  /** {@code responder} runs in the task that applies {@code transition}, before its commit. */
  private void changeId(
      String name,
      BiFunction<Transitions, TransactionalId, Outcome> transition,
      Consumer<CoordinatorResult> responder) {
    TransactionalId id = table.getId(name);
    if (!canDecide() || id == null) {
      responder.accept(
          CoordinatorResult.createFailure(
              canDecide() ? Status.UNKNOWN_PRODUCER : Status.UNAVAILABLE));
      return;
    }
    Outcome outcome = transition.apply(completer.createTransitions(), fenceIfRolledBack(id));
    TransactionalId changed = outcome.id();
    if (!changed.equals(id)) {
      if (!replica.isWritable() && !changed.getState().isCompleting()) {
        responder.accept(createUnavailable());
        return;
      }
      if (changed.transaction().groupIds().size() > MAX_GROUP_COUNT
          || !tryMakeRoom(changed.measureBytes() - id.measureBytes(), 100, id)) {
        responder.accept(CoordinatorResult.createFailure(Status.FULL));
        return;
      }
      storeId(id, changed);
    }
    if (outcome.status() != Status.COMPLETING) {
      responder.accept(CoordinatorResult.createForId(outcome.status(), changed));
      return;
    }
    completer.awaitCompletion(
        name,
        isComplete -> {
          if (isComplete) {
            changeId(name, transition, responder);
          } else {
            responder.accept(
                CoordinatorResult.createFailure(
                    log.isOpen() ? Status.COMPLETING : Status.UNAVAILABLE));
          }
        });
  }

  /**
   * A full disk accepts a decision, like its markers, because an open transaction holds back the
   * retention that would free the disk.
   */
  private boolean canDecide() {
    return replica.isWritable() || replica.isAvailableForRemovals();
  }

  private void storeId(TransactionalId previous, TransactionalId changed) {
    log.putId(changed);
    if (changed.getState().isCompleting() && !previous.getState().isCompleting()) {
      countEvent(changed.getState().isCommit() ? "committed" : "aborted");
      if (!changed.getState().isCommit()) {
        abortTimes.recordAbort(changed.name(), changed.updatedAtMs());
      }
      completer.startCompletion(changed);
    }
  }

  private void sendConfirmed(CoordinatorResult result, Consumer<CoordinatorResult> callback) {
    if (result.status() == Status.UNAVAILABLE || result.status() == Status.COMPLETING) {
      callback.accept(result);
    } else {
      log.awaitConfirmedCommit(
          isConfirmed -> callback.accept(isConfirmed ? result : createUnavailable()));
    }
  }

  private CoordinatorResult listPage(String lastName) {
    List<TransactionalId> page = new ArrayList<>();
    long sizeBytes = 0;
    for (Iterator<TransactionalId> ids = table.getIdsAfter(lastName).iterator();
        ids.hasNext() && sizeBytes < PAGE_BYTES; ) {
      page.add(ids.next());
      sizeBytes += page.getLast().measureBytes();
    }
    return CoordinatorResult.createListing(page);
  }

  /**
   * Expires ids early if necessary, as Flink needs with an id per checkpoint. It keeps {@code
   * grownId}, those that have been idle for less than the longest transaction, and those of holders
   * that have less than half as much as its own.
   */
  private boolean tryMakeRoom(long growthBytes, int percent, TransactionalId grownId) {
    StateBudget.Account account = table.getAccount();
    while (growthBytes > 0 && !account.hasRoom(growthBytes, percent)) {
      long ownBytes = account.getHolderBytes(grownId.getHolder());
      if (!tryExpireId(context.config().maxTimeout(), grownId.name(), ownBytes / 2)) {
        if (account.hasRoomForHolder(growthBytes, percent, ownBytes + growthBytes, HOLDER_LIMITS)) {
          return true;
        }
        account.countRefusal();
        return false;
      }
    }
    return true;
  }

  private boolean tryExpireId(Duration minIdleTime, String keptName, long minHolderBytes) {
    TransactionalId id = table.findLongestIdleId(minHolderBytes);
    if (id == null
        || id.name().equals(keptName)
        || getEarliestElapsedMs() - id.updatedAtMs() < minIdleTime.toMillis()) {
      return false;
    }
    log.removeId(id.name());
    countEvent("id_expired");
    return true;
  }

  /**
   * Clocks that disagree widen the bounds of time without limit, and readers wait meanwhile. An
   * early abort loses nothing, so that uncertainty counts for at most one more timeout.
   */
  private boolean hasTimedOut(TransactionalId id) {
    long estimateMs = context.getLoop().getClock().getElapsedMillis();
    long nowMs = Math.max(getEarliestElapsedMs(), estimateMs - id.timeoutMs());
    return nowMs - id.transaction().startedAtMs() > id.timeoutMs();
  }

  private void checkTimeouts() {
    log.requestPendingFlush();
    completer.expireOperations(context.getLoop().getMonotonicNanos());
    if (!canDecide()) {
      return;
    }
    for (TransactionalId id : table.listActiveIds()) {
      if (id.getState() == TransactionState.ONGOING && hasTimedOut(id)) {
        LOGGER.info(
            "Aborting the transaction of transactionalId={} after timeoutMs={}",
            id.name(),
            id.timeoutMs());
        countEvent("timed_out");
        storeId(id, completer.createTransitions().fenceProducer(id, id.producer()));
      }
    }
    int expiredCount = 0;
    while (replica.isWritable()
        && expiredCount < MAX_EXPIRIES_PER_CHECK
        && tryExpireId(context.config().idExpiry(), "", 0)) {
      expiredCount++;
    }
  }

  private long getEarliestElapsedMs() {
    return context.getLoop().getClock().getEarliestElapsedMillis();
  }

  private void countEvent(String event) {
    context
        .environment()
        .metrics()
        .counter("onelog.transaction.events", "event", event)
        .increment();
  }

  private static CoordinatorResult createUnavailable() {
    return CoordinatorResult.createFailure(Status.UNAVAILABLE);
  }
}
