package io.onelog.metadata.ratis;

import static java.util.Objects.requireNonNull;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.ratis.VoterSnapshots.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards what Ratis applies to a listener on the main loop, in order, and stores the listener's
 * snapshots. It runs on Ratis's threads.
 */
final class ListenerStateMachine extends BaseStateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerStateMachine.class);
  private static final Duration CAPTURE_TIMEOUT = Duration.ofSeconds(5);

  private static final int MAX_QUEUED_BYTES = 256 << 10;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);

  private final EventLoop loop;
  private final ListenerExecutor executor;
  private final ConsensusLog.Listener listener;
  private final Events events;
  private final VoterStorage voterStorage;

  private final AtomicLong queuedBytes = new AtomicLong();

  /** Keeps the applied index equal to that of the last entry in the queue of {@link #executor}. */
  private final Object applyLock = new Object();

  /** The last configuration that this server has applied or received with a snapshot. */
  private volatile @Nullable LogEntryProto configurationEntry;

  private volatile @Nullable SingleFileSnapshotInfo latestSnapshot;
  private volatile TermGaps termGaps = TermGaps.NONE;
  private volatile CompletableFuture<?> pendingCapture = new CompletableFuture<>();
  private volatile boolean isClosing;
  private long storedSnapshotIndex;
  private volatile @Nullable ReceivedSnapshot receivedSnapshot;

  /** A leader's snapshot and configuration. */
  record ReceivedSnapshot(Snapshot snapshot, LogEntryProto configuration) {}

  /** Changes of the voter's role. Each runs on the main loop, in order with the entries. */
  interface Events {
    void onLeaderReady(long term);

    void onLeaderStopped();

    /** A configuration in which this voter has a vote is committed. It may overtake entries. */
    void onAdmitted();

    /** A read or write has failed. All later writes fail too, but the server keeps running. */
    void onLogFailed(Throwable cause);
  }

  ListenerStateMachine(
      EventLoop loop,
      ListenerExecutor executor,
      ConsensusLog.Listener listener,
      Events events,
      VoterStorage voterStorage) {
    this.voterStorage = voterStorage;
    this.loop = loop;
    this.executor = executor;
    this.listener = listener;
    this.events = events;
  }

  @Override
  public void initialize(RaftServer server, RaftGroupId groupId, RaftStorage raftStorage)
      throws IOException {
    super.initialize(server, groupId, raftStorage);

    reinitialize();
  }

  VoterSnapshots getSnapshots() {
    return voterStorage.getSnapshots();
  }

  long getSnapshotIndex() {
    SingleFileSnapshotInfo snapshot = latestSnapshot;
    return snapshot == null ? RaftLog.INVALID_LOG_INDEX : snapshot.getIndex();
  }

  @Override
  public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
    return latestSnapshot;
  }

  /** Ratis calls this before it loads a received snapshot, and then requires the state PAUSED. */
  @Override
  public synchronized void pause() {
    if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
      getLifeCycle().transition(LifeCycle.State.PAUSED);
    }
  }

  @Override
  public synchronized void reinitialize() throws IOException {
    getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {

    LogEntryProto entry = transaction.getLogEntry();
    byte[] data = entry.getStateMachineLogEntry().getLogData().toByteArray();
    synchronized (applyLock) {
      executor.execute(() -> listener.onCommitted(entry.getIndex(), data));
      updateLastAppliedTermIndex(entry.getTerm(), entry.getIndex());
    }
    limitQueuedBytes(data.length);
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  /** Ratis calls this for configuration entries, with one of which each term starts. */
  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    synchronized (applyLock) {
      termGaps = termGaps.withEntry(getLastAppliedTermIndex(), term);
      super.notifyTermIndexUpdated(term, index);
    }
  }

  TermGaps getTermGaps() {
    return termGaps;
  }

  /** Returns the latest snapshot, or a new one if its file is unreadable or damaged. Blocks. */
  Snapshot readSnapshot() throws IOException {
    try {
      Snapshot snapshot = getSnapshots().readLatestSnapshot();
      if (snapshot != null) {
        return snapshot;
      }
    } catch (IOException failure) {
      LOGGER.warn("Replacing the damaged snapshot: {}", failure.toString());
    }
    return createSnapshot();
  }

  /** Sets what the next notification of a snapshot installs. */
  void setReceivedSnapshot(@Nullable ReceivedSnapshot received) {
    receivedSnapshot = received;
  }

  @Override
  public CompletableFuture<TermIndex> notifyInstallSnapshotFromLeader(
      RoleInfoProto role, TermIndex firstEntry) {
    ReceivedSnapshot received = requireNonNull(receivedSnapshot);
    try {
      storeSnapshot(received.snapshot(), received.configuration());
      return CompletableFuture.completedFuture(received.snapshot().last());
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public long takeSnapshot() throws IOException {
    return createSnapshot().last().getIndex();
  }

  private synchronized Snapshot createSnapshot() throws IOException {
    TermIndex applied;
    TermGaps appliedGaps;
    CompletableFuture<Supplier<byte[]>> capture = new CompletableFuture<>();
    pendingCapture = capture;
    if (isClosing) {
      cancelCaptures();
    }
    synchronized (applyLock) {
      appliedGaps = termGaps;
      applied = getLastAppliedTermIndex();
      executor.execute(() -> capture.complete(listener.captureSnapshot()));
    }
    byte[] state = Futures.awaitResult(capture, CAPTURE_TIMEOUT, "capturing the state").get();
    Snapshot snapshot = new Snapshot(applied, state, appliedGaps);
    storeSnapshot(snapshot, configurationEntry);
    setLatestSnapshot(applied);
    return snapshot;
  }

  /** Ignores a snapshot that a received one has overtaken. */
  private synchronized void storeSnapshot(Snapshot snapshot, @Nullable LogEntryProto configuration)
      throws IOException {
    long index = snapshot.last().getIndex();
    if (index >= storedSnapshotIndex) {
      if (configuration != null) {
        voterStorage.getConfigurationBackup().writeBackup(index, configuration);
      }
      getSnapshots().writeSnapshot(snapshot);
      storedSnapshotIndex = index;
    }
  }

  private void setLatestSnapshot(TermIndex last) {
    latestSnapshot =
        new SingleFileSnapshotInfo(new FileInfo(getSnapshots().getPath(last), null), last);
  }

  /** Fails the snapshots that wait for the main loop, which may itself wait for the close. */
  void cancelCaptures() {
    isClosing = true;
    pendingCapture.completeExceptionally(new IOException("the voter is closing"));
  }

  @Override
  public void notifyConfigurationChanged(
      long term, long index, RaftConfigurationProto configuration) {
    configurationEntry =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(index)
            .setConfigurationEntry(configuration)
            .build();
    if (configuration.getPeersList().stream()
        .anyMatch(peer -> peer.getId().equals(getId().toByteString()))) {
      loop.execute(events::onAdmitted);
    }
  }

  /** A leader is ready once it has applied the configuration entry that starts its term. */
  @Override
  public void notifyLeaderReady() {
    long term = requireNonNull(configurationEntry).getTerm();
    executor.execute(() -> events.onLeaderReady(term));
  }

  @Override
  public void notifyNotLeader(Collection<TransactionContext> pendingEntries) {
    executor.execute(events::onLeaderStopped);
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    executor.execute(() -> events.onLogFailed(cause));
  }

  /** A replay would otherwise queue the whole log in memory. */
  private void limitQueuedBytes(int entryBytes) {
    if (queuedBytes.addAndGet(entryBytes) >= MAX_QUEUED_BYTES) {
      queuedBytes.set(0);
      CompletableFuture<Boolean> drained = new CompletableFuture<>();
      executor.execute(() -> drained.complete(true));
      // The loop may itself be waiting for this server to close.
      drained.completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    }
  }

  private void loadSnapshot() throws IOException {
    Snapshot snapshot = getSnapshots().readLatestSnapshot();
    if (snapshot != null) {
      setLatestSnapshot(snapshot.last());
      termGaps = snapshot.termGaps();
      setLastAppliedTermIndex(snapshot.last());
      executor.execute(listener.decodeSnapshot(snapshot.last().getIndex(), snapshot.state()));
    }
  }
}
