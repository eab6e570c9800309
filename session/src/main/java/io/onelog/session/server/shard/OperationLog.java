package io.onelog.session.server.shard;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.FormatHeader;
import io.onelog.core.codec.RecordCodec;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.codec.WireReader;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.loop.BudgetedJob;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.WorkBudget;
import io.onelog.replication.Replica;
import io.onelog.session.server.state.SessionOperation;
import io.onelog.session.server.state.SessionShardState;
import io.onelog.storage.Entry;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The leader's way to change the state: each operation is applied at once and buffered for the log.
 * An entry holds no records, and its state part is:
 *
 * <pre>
 * FormatHeader
 * Operation  in RecordCodec encoding, repeated to the end
 * </pre>
 */
public final class OperationLog {
  /** Numbered like the snapshots, because both contain records with {@code AddedIn}. */
  private static final FormatHeader HEADER = new FormatHeader(7, 7);

  private static final int MAX_TARGET_ENTRY_BYTES = 256 << 10;
  private static final RecordCodec<SessionOperation> CODEC = RecordCodec.of(SessionOperation.class);

  /** Operations that nothing waits for cause about this many entries per tick in a cluster. */
  private static final int IDLE_FLUSHES_PER_TICK = 48;

  private static final int MAX_IDLE_FLUSH_TICK_COUNT = 10;

  private record Waiter(long index, Runnable action) {}

  private final Replica replica;
  private final SessionShardState state;
  private final SessionClock clock;
  private final WireWriter buffer = new WireWriter();

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private final WorkBudget workBudget;
  private final BudgetedJob waiterJob;

  private final int idleFlushTickCount;
  private final int targetEntryBytes;

  /** The ticks since the oldest buffered operation. */
  private int bufferedTickCount;

  private Consumer<SessionOperation> observer = _ -> {};

  private boolean closed;

  public OperationLog(
      EventLoop loop,
      Replica replica,
      SessionShardState state,
      SessionClock clock,
      int sessionShardCount,
      int maxEntryBytes) {
    targetEntryBytes = Math.min(MAX_TARGET_ENTRY_BYTES, maxEntryBytes / 4);

    this.clock = clock;
    idleFlushTickCount =
        Math.clamp(sessionShardCount / IDLE_FLUSHES_PER_TICK, 1, MAX_IDLE_FLUSH_TICK_COUNT);
    workBudget = loop.getWorkBudget();
    waiterJob = new BudgetedJob(loop, this::runNextWaiter);
    this.replica = replica;
    this.state = state;
  }

  /**
   * Shows each operation to {@code newObserver} before it is applied. What that buffers joins the
   * same entry.
   */
  public void setObserver(Consumer<SessionOperation> newObserver) {
    observer = newObserver;
  }

  public int getBufferedBytes() {
    return buffer.getSize();
  }

  /** Returns the index of the entry that has the latest operation. */
  public long getLastIndex() {
    return replica.getLastIndex() + (buffer.getSize() > 0 ? 1 : 0);
  }

  /** Applies the operations of {@code entry}, as a follower or in recovery. */
  public static void applyEntry(Entry entry, SessionShardState state, VersionGate gate) {
    WireReader reader = HEADER.read(new WireReader(entry.sliceState()), gate);
    while (reader.hasRemaining()) {
      state.apply(CODEC.read(reader));
    }
  }

  /**
   * Applies and buffers {@code operation}. It causes no write by itself: it reaches the log with
   * the next operation that something waits for, or through {@link #onTick}.
   */
  public void appendOperation(SessionOperation operation) {
    bufferOperation(operation);
    flushIfLarge();
  }

  /** Appends {@code operations} to one entry, so that a failover keeps all of them or none. */
  public void appendOperations(List<SessionOperation> operations) {
    operations.forEach(this::bufferOperation);
    flushIfLarge();
  }

  /** As {@link #appendOperation}, but never ends the entry. */
  public void bufferOperation(SessionOperation operation) {
    observer.accept(operation);
    state.apply(operation);
    ClusterVersion version = replica.getVersionGate().getActiveVersion();
    if (buffer.getSize() == 0) {
      HEADER.write(buffer, version);
    } else if (buffer.getClusterVersion() != version) {
      convertBuffer(version);
    }
    CODEC.write(buffer, operation);
    workBudget.charge(1);
  }

  /** An entry has one version, and ending it here could split an atomic group of operations. */
  private void convertBuffer(ClusterVersion version) {
    WireReader reader = HEADER.read(new WireReader(buffer.toByteArray()), replica.getVersionGate());
    HEADER.write(buffer.clear(), version);
    while (reader.hasRemaining()) {
      CODEC.write(buffer, CODEC.read(reader));
    }
  }

  private void flushIfLarge() {
    if (buffer.getSize() >= targetEntryBytes) {
      flush();
    }
  }

  /**
   * Runs {@code action} once every operation so far is committed, which may be during this call.
   * Actions run in order, and never after the loss of leadership.
   */
  public void runAfterCommit(Runnable action) {
    if (buffer.getSize() > 0) {
      replica.requestFlush();
    }
    addWaiter(action);
  }

  /**
   * As {@link #runAfterDeferredCommit}, but any node defers such commits while they are frequent.
   */
  public void runAfterSharedCommit(Runnable action) {
    if (buffer.getSize() > 0) {
      replica.requestPeriodicFlush(Long.MAX_VALUE);
    }
    addWaiter(action);
  }

  /** As {@link #runAfterCommit}, but a busy node writes the operations in a later commit round. */
  public void runAfterDeferredCommit(Runnable action) {
    if (buffer.getSize() > 0) {
      replica.requestDeferredFlush(Long.MAX_VALUE);
    }
    addWaiter(action);
  }

  /**
   * As {@link #runAfterCommit}, with a {@link Replica#requestBulkFlush}. A later, more urgent
   * action ends the wait.
   */
  public void runAfterBulkCommit(Runnable action) {
    if (buffer.getSize() > 0) {
      replica.requestBulkFlush();
    }
    addWaiter(action);
  }

  private void addWaiter(Runnable action) {
    long index = getLastIndex();
    boolean isCommitted = index <= replica.getCommitIndex();
    if (waiters.isEmpty() && isCommitted && !closed && !workBudget.isExhausted()) {
      action.run();
      return;
    }
    waiters.add(new Waiter(index, action));
    if (isCommitted) {
      waiterJob.scheduleSteps();
    }
  }

  /**
   * Writes the operations that no other one has taken along. With many shards, they wait longer.
   */
  public void onTick() {
    clock.setRunning(replica.isWritable());
    if (clock.isLoggingDue()) {
      logClock();
      replica.requestDeferredFlush(Long.MAX_VALUE);
    } else if (buffer.getSize() > 0 && ++bufferedTickCount >= idleFlushTickCount) {
      replica.requestDeferredFlush(Long.MAX_VALUE);
    }
  }

  public void flush() {
    // A handover stops writes and then flushes, so its successor loses no time.
    if (clock.hasUnloggedTime() && !replica.isAvailableForWrites()) {
      clock.setRunning(false);
      logClock();
    }
    if (buffer.getSize() > 0) {
      logClock();
      replica.appendState(buffer.getView());
      buffer.clear();
      bufferedTickCount = 0;
    }
  }

  public void runCommittedWaiters() {
    waiterJob.runSteps();
  }

  /** Returns whether the leadership has ended. */
  public boolean isClosed() {
    return closed;
  }

  public SessionClock getClock() {
    return clock;
  }

  public void close() {
    closed = true;
  }

  private boolean runNextWaiter() {
    if (closed || waiters.isEmpty() || waiters.element().index() > replica.getCommitIndex()) {
      return false;
    }
    waiters.remove().action().run();
    return true;
  }

  private void logClock() {
    long clockMs = clock.getLoggableMillis();
    if (clockMs > state.getEndedConnections().getClockMillis()) {
      bufferOperation(new SessionOperation.AdvanceClock(clockMs));
    }
  }
}
