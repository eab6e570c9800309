package io.onelog.metadata.ratis;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Listener;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.ratis.PeerChangeQueue.PeerChange;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.DivisionInfo;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a Ratis server and restarts it if it stops or its log fails. Whatever may block runs on one
 * control thread; the fields belong to the main loop.
 */
public final class RatisConsensusLog implements ConsensusLog {
  private static final Logger LOG = LoggerFactory.getLogger(RatisConsensusLog.class);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_PENDING_APPENDS = 256;

  /** The election timeouts for which one joining voter may keep another change waiting. */
  private static final int MAX_JOIN_TIMEOUTS = 16;

  /** The election timeouts by which a leader's disk may lag behind a majority of followers. */
  private static final int MAX_FLUSH_TIMEOUTS = 3;

  /** The election timeouts for which a leader may complete none of its pending appends. */
  private static final int MAX_COMMIT_TIMEOUTS = 16;

  private final EventLoop loop;
  private final ListenerExecutor listenerExecutor;
  private final Messenger messenger;
  private final RatisConfig config;
  private final VoterDirectories directories;
  private final RpcChannel channel;
  private final CrashElection crashElection;
  private final VoterLinks links;
  private final PeerChangeQueue changeQueue = new PeerChangeQueue();
  private final SlowFlushDetector slowFlushDetector = new SlowFlushDetector();
  private final Counter failedAppends;
  private final Counter restarts;
  private final ExecutorService controlThread =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("ratis-control").daemon().factory());

  /** Written by the control thread. Null while no verified server runs. */
  private volatile @Nullable RatisVoter voter;

  private @Nullable Run run;
  private int pendingAppendCount;
  private long completedAppendCount;
  private @Nullable PeerChange peerChange;
  private long peerChangeStartNanos;
  private boolean isClosed;

  @FunctionalInterface
  private interface VoterTask {
    void runOn(RatisVoter voter) throws IOException;
  }

  @FunctionalInterface
  private interface VoterRequest {
    CompletableFuture<RaftClientReply> submitTo(RatisVoter voter) throws IOException;
  }

  private RatisConsensusLog(
      Environment environment, Messenger messenger, Path directory, RatisConfig config) {
    this.loop = environment.loop();
    this.listenerExecutor = new ListenerExecutor(loop);
    this.messenger = messenger;
    this.config = config;
    this.directories = new VoterDirectories(directory);
    this.channel = new RpcChannel(loop, messenger, config.requestTimeout(), this::handleRequest);
    this.crashElection = new CrashElection(loop, messenger, config.electionTimeout());
    this.links = new VoterLinks(messenger, environment.getVersionGate());
    this.failedAppends = environment.metrics().counter("onelog.metadata.consensus.append.failures");
    this.restarts = environment.metrics().counter("onelog.metadata.consensus.restarts");
  }

  /** Returns a log that is stored under {@code directory}. Must run on the main loop. */
  public static ConsensusLog create(
      Environment environment, Messenger messenger, Path directory, RatisConfig config) {
    RatisConsensusLog log = new RatisConsensusLog(environment, messenger, directory, config);
    log.registerHandlers();
    return log;
  }

  @Override
  public void open(Membership membership, Listener listener) {
    if (!isClosed) {
      Run newRun = new Run(membership, listener);
      run = newRun;
      controlThread.execute(newRun::startVoter);
    }
  }

  @Override
  public void append(byte[] entry) {
    if (pendingAppendCount >= MAX_PENDING_APPENDS) {
      failedAppends.increment();
      return;
    }
    pendingAppendCount++;
    submitRequest(
        running -> running.append(entry),
        isSuccess -> {
          pendingAppendCount--;
          completedAppendCount++;
          if (!isSuccess) {
            failedAppends.increment();
          }
        });
  }

  @Override
  public boolean ensureVoter(int nodeId, long voterId) {
    RatisVoter current = voter;
    RaftPeer peer = PeerIds.createPeer(nodeId, voterId);
    return current != null
        && ensureChange(new PeerChange(nodeId, peer), current.getPeers().contains(peer));
  }

  @Override
  public void transferLeadership(int nodeId) {
    submitRequest(
        running -> running.transferLeadership(running.getPeerId(nodeId), config.requestTimeout()),
        _ -> {});
  }

  @Override
  public boolean isDiskSlow() {
    return slowFlushDetector.isSlow();
  }

  @Override
  public boolean ensureNonVoter(int nodeId) {
    RatisVoter current = voter;
    if (current != null
        && nodeId == messenger.getLocalEndpoint().nodeId()
        && current.getInfo().isLeader()) {
      // A Ratis leader that removes itself closes its server under a lock that appends wait for.
      submitRequest(
          running -> running.transferLeadership(running.findSuccessor(), config.requestTimeout()),
          _ -> {});
      return false;
    }
    return current != null
        && ensureChange(new PeerChange(nodeId, null), !current.hasVoterOn(nodeId));
  }

  @Override
  public void forceSoleVoter() {
    Run current = run;
    runOnVoter(
        running -> {
          if (current != null && !running.isSoleVoter()) {
            LOG.warn(
                "Continuing from this voter's log alone, as the loss of the others is accepted");
            try {
              running.appendSoleVoterConfiguration();
            } finally {
              current.restartVoter();
            }
          }
        });
  }

  @Override
  public void replayStoredLog(
      long voterId, Consumer<byte[]> snapshotHandler, ObjLongConsumer<byte[]> entryHandler)
      throws IOException {
    OfflineConsensusLog.replayLog(
        directories.getRoot(), voterId, snapshotHandler, entryHandler, LOG::warn);
  }

  @Override
  public void retireVoter() {
    if (!isClosed) {
      run = null;
      controlThread.execute(this::stopVoter);
    }
  }

  /** Blocks until the server has released its directory, for at most a few seconds. */
  @Override
  public void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    run = null;
    channel.close();
    CompletableFuture<Void> stopped =
        CompletableFuture.runAsync(
            () -> {
              stopVoter();
              channel.awaitTermination();
            },
            controlThread);
    controlThread.shutdown();
    try {
      Futures.awaitResult(stopped, CLOSE_TIMEOUT, "stopping the voter");
    } catch (IOException failure) {
      LOG.warn("The voter did not stop cleanly", failure);
    }
  }

  private void registerHandlers() {
    channel.start();
    links.registerHandler();
    messenger.register(CrashElection.Candidacy.class, this::onCandidacy);
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onConnectionRefused(Endpoint peer) {
            RatisVoter current = voter;
            if (current != null && CrashElection.isLedBy(current, peer.nodeId())) {
              runOnVoter(running -> crashElection.announceCandidacy(running, peer.nodeId()));
            }
          }
        });
    loop.schedulePeriodic(crashElection.getCheckInterval(), this::checkLeaderSilence);
    loop.schedulePeriodic(
        config.electionTimeout().dividedBy(2),
        () -> {
          RatisVoter current = voter;
          if (current != null) {
            links.onTick(current);
          }
          if (run != null) {
            run.superviseVoter();
          }
        });
  }

  /** Returns whether {@code change} is in effect, and no running change of its node may undo it. */
  private boolean ensureChange(PeerChange change, boolean isConfigured) {
    PeerChange running = peerChange;
    if (running != null && running.nodeId() == change.nodeId()) {
      if (running.peer() != null && !running.equals(change)) {
        stepDown("the joining voter " + running.peer().getId() + " has been superseded");
      }
      return false;
    }
    if (!isConfigured && running == null) {
      if (changeQueue.isEmpty()) {
        // A new leader requests all due changes in one task.
        loop.execute(this::startNextChange);
      }
      changeQueue.addChange(change);
    } else if (!isConfigured && isPeerChangeOverdue()) {
      stepDown(
          "a joining voter makes no progress, and nodeId=" + change.nodeId() + " waits for it");
    }
    return isConfigured && !changeQueue.hasChangeOf(change.nodeId());
  }

  private boolean isPeerChangeOverdue() {
    return loop.getMonotonicNanos() - peerChangeStartNanos
        > config.electionTimeout().multipliedBy(MAX_JOIN_TIMEOUTS).toNanos();
  }

  private void startNextChange() {
    RatisVoter current = voter;
    PeerChange change = changeQueue.takeNextChange(id -> current != null && current.hasVoterOn(id));
    peerChangeStartNanos = loop.getMonotonicNanos();
    peerChange = change;
    submitRequest(
        running -> running.replacePeer(change.nodeId(), change.peer()),
        isSuccess -> {
          peerChange = null;
          changeQueue.recordResult(change.nodeId(), isSuccess);
          if (isSuccess) {
            LOG.info(
                "The voter of nodeId={} is now {}",
                change.nodeId(),
                change.peer() == null ? "none" : change.peer().getId());
          }
        });
  }

  /**
   * Ratis checks for a lost majority and for a stalled joiner only after an election timeout
   * without events, which never comes while appends continue. Stepping down ends both states.
   */
  private void stepDown(String reason) {
    LOG.info("Stepping down because {}", reason);
    submitRequest(running -> running.transferLeadership(null, config.requestTimeout()), _ -> {});
  }

  private void checkLeaderSilence() {
    RatisVoter current = voter;
    RaftPeerId leaderId = current == null ? null : crashElection.findSilentLeader(current);
    if (leaderId != null) {
      runOnVoter(running -> crashElection.announceCandidacy(running, PeerIds.getNodeId(leaderId)));
    }
  }

  private void onCandidacy(Endpoint sender, CrashElection.Candidacy candidacy) {
    RatisVoter current = voter;
    RaftPeerId leaderId = current == null ? null : current.getInfo().getLeaderId();
    if (current != null
        && leaderId != null
        && crashElection.addCandidacy(current, sender.nodeId(), candidacy)) {
      runOnVoter(running -> running.startElection(leaderId));
    }
  }

  /** Runs {@code task} on the control thread. Every such task may fail without harm. */
  private void runOnVoter(VoterTask task) {
    if (!isClosed) {
      controlThread.execute(
          () -> {
            try {
              task.runOn(getRunningVoter());
            } catch (IOException | RuntimeException failure) {
              LOG.debug("A task on the voter failed", failure);
            }
          });
    }
  }

  /** Submits {@code request} on the control thread, and reports its success on the main loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // The last stage handles every outcome.
  private void submitRequest(VoterRequest request, Consumer<Boolean> callback) {
    if (!isClosed) {
      controlThread.execute(
          () -> {
            try {
              request
                  .submitTo(getRunningVoter())
                  .whenComplete(
                      (reply, failure) ->
                          loop.execute(
                              () -> callback.accept(failure == null && reply.isSuccess())));
            } catch (IOException | RuntimeException failure) {
              LOG.debug("The voter refused a request", failure);
              loop.execute(() -> callback.accept(false));
            }
          });
    }
  }

  /** Runs on a thread of the channel. */
  private byte[] handleRequest(RpcChannel.Request request) throws IOException {
    try {
      return getRunningVoter().handleRequest(request);
    } catch (CommittedEntryGuard.DivergedLogException divergence) {
      loop.execute(
          () -> {
            if (run != null) {
              run.listener.onLogDiverged(String.valueOf(divergence.getMessage()));
            }
          });
      throw divergence;
    }
  }

  private RatisVoter getRunningVoter() throws IOException {
    RatisVoter current = voter;
    if (current == null) {
      throw new IOException("the voter is not running");
    }
    return current;
  }

  /** Runs on the control thread. */
  private void stopVoter() {
    RatisVoter current = voter;
    voter = null;
    if (current != null) {
      try {
        current.close();
      } catch (IOException failure) {
        LOG.warn("Closing the voter failed", failure);
      }
    }
  }

  /** The life of one voter id in this process, across restarts of its server. */
  private final class Run implements ListenerStateMachine.Events {
    private final Membership membership;
    private final Listener listener;
    private final LagTimer flushTimer =
        new LagTimer(config.electionTimeout().multipliedBy(MAX_FLUSH_TIMEOUTS));
    private final LagTimer commitTimer =
        new LagTimer(config.electionTimeout().multipliedBy(MAX_COMMIT_TIMEOUTS));
    private final LagTimer applyTimer =
        new LagTimer(config.electionTimeout().multipliedBy(MAX_COMMIT_TIMEOUTS));
    private long readyTerm;
    private long leadingTerm;
    private boolean isRestarting;
    private @Nullable String reportedFailure;

    /** Belongs to the control thread. */
    private LogExpectation expectation;

    Run(Membership membership, Listener listener) {
      long appliedIndex = membership.minimumIndex();
      this.expectation = new LogExpectation(appliedIndex > 0, appliedIndex, appliedIndex);
      this.membership = membership;
      this.listener = listener;
    }

    @Override
    public void onLeaderReady(long term) {
      readyTerm = term;
      superviseVoter();
    }

    @Override
    public void onLeaderStopped() {
      superviseVoter();
    }

    @Override
    public void onAdmitted() {
      // For a replaced voter id, the others include its successor.
      if (equals(run)) {
        runOnVoter(_ -> directories.deleteOthers(membership.voterId()));
      }
    }

    @Override
    public void onLogFailed(Throwable cause) {
      if (equals(run) && !isRestarting) {
        scheduleRestart("cannot write the log: " + cause);
      }
    }

    /**
     * Reports changes of leadership, and restarts a server that Ratis has closed after an error.
     */
    void superviseVoter() {
      if (!equals(run)) {
        return;
      }
      if (leadingTerm != 0 && !isLeading(leadingTerm)) {
        leadingTerm = 0;
        listener.onLeadershipLost();
      }
      if (leadingTerm == 0 && isLeading(readyTerm)) {
        leadingTerm = readyTerm;
        listener.onLeadershipAcquired(leadingTerm);
      }
      RatisVoter current = voter;
      if (current != null) {
        checkProgress(current);
      }
      if (current != null && !isRestarting && !current.getInfo().isAlive()) {
        scheduleRestart("the server has closed itself after an error");
      }
    }

    /**
     * Ratis commits only what the leader has flushed, and applies nothing while it writes a
     * snapshot, but its heartbeats and elections wait for neither.
     */
    private void checkProgress(RatisVoter current) {
      long nowNanos = loop.getMonotonicNanos();
      long majorityIndex = current.getFollowerMajorityIndex();
      long submittedCount = completedAppendCount + (leadingTerm == 0 ? 0 : pendingAppendCount);
      long commitIndex = current.getCommitIndex();
      boolean isApplyOverdue =
          applyTimer.checkOverdue(current.getInfo().getLastAppliedIndex(), commitIndex, nowNanos);
      if (isApplyOverdue) {
        current.suspendUntilApplied(commitIndex);
      }
      if (flushTimer.checkOverdue(current.getFlushIndex(), majorityIndex, nowNanos)
          && links.mayOthersFormQuorum()) {
        current.suspendUntilFlushed(majorityIndex);
        stepDown("the local disk has not flushed index=" + majorityIndex);
      } else if (isApplyOverdue && current.getInfo().isLeader()) {
        stepDown("the committed index=" + commitIndex + " has not been applied");
      } else if (commitTimer.checkOverdue(completedAppendCount, submittedCount, nowNanos)) {
        stepDown("no entry commits");
      } else if (leadingTerm != 0
          && !current.hasResponsiveMajority(
              config.electionTimeout().multipliedBy(3).dividedBy(2))) {
        stepDown("a majority is silent");
      }
      slowFlushDetector.recordSample(current.getFlushIndex(), majorityIndex);
    }

    /**
     * Runs on the control thread. A failure counts as damage only if it repeats on a disk that was
     * writable both before and after.
     */
    void startVoter() {
      Exception failure = tryStartVoter();
      boolean wasWritable = failure != null && directories.isWritable();
      if (failure != null && wasWritable) {
        failure = tryStartVoter();
      }
      if (failure == null) {
        executeIfCurrent(() -> reportFailure(null));
      } else {
        String reason =
            "cannot start in " + directories.getDirectory(membership.voterId()) + ": " + failure;
        executeIfCurrent(() -> scheduleRestart(reason));
      }
      boolean isDamaged = failure != null && wasWritable && directories.isWritable();
      executeIfCurrent(isDamaged ? listener::onStorageDamaged : listener::onOpened);
    }

    /** Runs on the control thread. */
    private void restartVoter() {
      RatisVoter previous = voter;
      stopVoter();
      if (previous != null) {
        expectation = previous.createExpectation(expectation);
      }
      loop.execute(() -> isRestarting = false);
      startVoter();
    }

    private void reportFailure(@Nullable String failure) {
      if (failure != null && !failure.equals(reportedFailure)) {
        LOG.warn("The voter is not running and will restart: {}", failure);
      }
      reportedFailure = failure;
      listener.onFailureChanged(failure);
    }

    /** Runs {@code callback} on the main loop, unless this voter id has been replaced by then. */
    private void executeIfCurrent(Runnable callback) {
      listenerExecutor.execute(
          () -> {
            if (equals(run)) {
              callback.run();
            }
          });
    }

    /** Returns the failure, or null if the voter runs. */
    private @Nullable Exception tryStartVoter() {
      Path directory = directories.getDirectory(membership.voterId());
      VoterStorage storage = new VoterStorage(directory, membership.clusterId());
      try {
        voter =
            RatisVoter.start(
                config,
                storage,
                messenger.getLocalEndpoint().nodeId(),
                membership,
                expectation,
                channel,
                new ListenerStateMachine(loop, listenerExecutor, listener, this, storage));
        return null;
      } catch (IOException | RuntimeException failure) {
        return failure;
      }
    }

    private void scheduleRestart(String reason) {
      if (isRestarting) {
        return;
      }
      isRestarting = true;
      reportFailure(reason);
      restarts.increment();
      loop.schedule(
          RESTART_DELAY,
          () -> {
            if (equals(run)) {
              controlThread.execute(this::restartVoter);
            }
          });
    }

    private boolean isLeading(long term) {
      RatisVoter current = voter;
      DivisionInfo info = current == null ? null : current.getInfo();
      return info != null && info.isAlive() && info.isLeader() && info.getCurrentTerm() == term;
    }
  }
}
