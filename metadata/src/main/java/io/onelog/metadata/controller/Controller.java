package io.onelog.metadata.controller;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.WorkBudget;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.identity.DiskIdentity;
import io.onelog.metadata.identity.IdentityManager;
import io.onelog.metadata.identity.VoterTracker;
import io.onelog.metadata.protocol.CommandRequest;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.LogEndReport;
import io.onelog.metadata.protocol.UpdatePart;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One voter of the controller. It always applies the log and listens to heartbeats, and runs an
 * {@link ActiveController} while it leads. On a node that is no voter it stands by with an empty
 * log.
 */
public final class Controller implements ConsensusLog.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /** The cost of creating a stream. Most commands are cheaper, so an entry's sum is capped. */
  private static final int UNITS_PER_COMMAND = 50;

  private final Environment environment;
  private final MetadataConfig config;
  private final VoterTracker voterTracker;
  private final Messenger messenger;
  private final IdentityManager identityManager;

  /** Whether the directory had no cluster when this boot began. */
  private final boolean isNewMember;

  private final ConsensusLog log;
  private final ControllerStateMachine stateMachine;
  private final FailureDetector detector;
  private final ConnectivityMonitor connectivityMonitor;
  private final NodeSupervisor supervisor;
  private final Counter foreignHeartbeats;
  private final Counter termsLed;
  private final Counter replacedVoters;
  private final Set<Integer> reportedForeignNodeIds = new HashSet<>();
  private @Nullable ActiveController active;
  private @Nullable ControllerBackup backup;
  private Runnable startCallback = () -> {};

  /** Whether the log belongs to the durable voter id, which is not so while that id is replaced. */
  private boolean isLogOpen;

  /** Whether the current voter id has been part of the consensus group. */
  private boolean hasJoined;

  public Controller(
      Environment environment,
      MetadataConfig config,
      VoterTracker voterTracker,
      Messenger messenger,
      IdentityManager identityManager,
      ConsensusLog log) {
    this.environment = environment;
    this.config = config;
    this.voterTracker = voterTracker;
    this.messenger = messenger;
    this.identityManager = identityManager;
    this.isNewMember = identityManager.getClusterId() == 0;
    this.log = log;
    this.stateMachine = new ControllerStateMachine(environment.getVersionGate());
    this.detector = new FailureDetector(environment.loop(), config);
    this.connectivityMonitor = new ConnectivityMonitor(messenger, stateMachine, detector, log);
    this.supervisor =
        new NodeSupervisor(
            environment.loop(), config, stateMachine, messenger.getLocalEndpoint().nodeId());
    this.foreignHeartbeats = environment.metrics().counter("onelog.metadata.heartbeats.foreign");
    this.termsLed = environment.metrics().counter("onelog.metadata.controller.terms");
    this.replacedVoters = environment.metrics().counter("onelog.metadata.voter.replacements");
  }

  /**
   * Starts to serve nodes and to vote.
   *
   * @param identity verified and durable
   * @param onVoterIdSettled runs once the log has been checked and, if damaged, the voter id
   *     replaced
   */
  public void start(DiskIdentity identity, Runnable onVoterIdSettled) {
    startCallback = onVoterIdSettled;
    identityManager.setQuorumLossListener(log::forceSoleVoter);
    messenger.register(Heartbeat.class, this::onHeartbeat);
    messenger.register(
        CommandRequest.class,
        (_, request) ->
            runIfLeader(
                leader ->
                    leader.onCommandRequest(request, environment.loop().getMonotonicNanos())));
    messenger.register(
        UpdatePart.Ack.class,
        (sender, ack) -> runIfLeader(leader -> leader.onUpdateAck(sender.nodeId(), ack)));
    messenger.register(
        LogEndReport.class,
        (sender, report) ->
            runIfLeader(leader -> leader.onLogEnds(sender.nodeId(), report.logEnds())));
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onConnectionRefused(Endpoint peer) {
            if (peer.isMain()) {
              detector.onConnectionRefused(peer.nodeId());
              runIfLeader(ActiveController::proposeDueChanges);
            }
          }
        });
    connectivityMonitor.registerHandlers();
    supervisor.start(messenger, record -> runIfLeader(leader -> leader.propose(record)));
    environment
        .loop()
        .schedulePeriodic(config.retryInterval(), () -> connectivityMonitor.onTick(isLeader()));

    openLog(identity);
  }

  /**
   * Discards the voter id of a node that has left the voters, so that it stands by as a new one.
   * The old one would keep running for election in a configuration that no longer exists.
   *
   * @param version a version at which this node was no voter
   */
  public void retireVoter(long version) {
    if (isLogOpen
        && hasJoined
        && version >= stateMachine.getVersion()
        && !voterTracker.getVoters().contains(messenger.getLocalEndpoint().nodeId())) {
      LOG.info("This node has left the voters, and stands by");
      replaceVoterId();
    }
  }

  /** Makes a cluster that this voter forms continue from {@code newBackup}. */
  public void setBackup(ControllerBackup newBackup) {
    backup = newBackup;
  }

  /** Returns the state that this voter has applied, which the caller must not change. */
  public ControllerStateMachine getAppliedState() {
    return stateMachine;
  }

  public boolean isLeader() {
    return active != null;
  }

  /** Returns the index of the last entry that this voter has applied. */
  public long getAppliedVersion() {
    return stateMachine.getVersion();
  }

  @Override
  public void onOpened() {
    isLogOpen = true;
    Runnable callback = startCallback;
    startCallback = () -> {};
    callback.run();
  }

  @Override
  public void onCommitted(long index, byte[] bytes) {
    ControllerEntry entry = ControllerEntry.CODEC.decode(bytes, environment.getVersionGate());
    if (active == null) {
      stateMachine.apply(index, entry, (_, _) -> {});
    } else {
      active.applyEntry(index, entry);
    }
    onApplied(index);
    chargeEntry(entry, bytes.length);
  }

  private void chargeEntry(ControllerEntry entry, int sizeBytes) {
    WorkBudget budget = environment.loop().getWorkBudget();
    budget.chargeBytes(sizeBytes);
    long commandCount =
        entry.records().stream()
            .mapToLong(record -> record instanceof CommandBatch batch ? batch.commands().size() : 1)
            .sum();
    budget.charge(Math.min(commandCount * UNITS_PER_COMMAND, WorkBudget.DEFAULT_LIMIT));
  }

  @Override
  public void onSnapshot(long index, byte[] snapshot) {
    decodeSnapshot(index, snapshot).run();
  }

  @Override
  public Runnable decodeSnapshot(long index, byte[] snapshot) {
    Runnable restore = stateMachine.decodeSnapshot(snapshot);
    return () -> {
      restore.run();
      onApplied(index);
    };
  }

  @Override
  public Supplier<byte[]> captureSnapshot() {
    return stateMachine.captureSnapshot();
  }

  @Override
  public void onLeadershipAcquired(long term) {
    onLeadershipLost();
    LOG.info("Leading the controller in term={}", term);
    termsLed.increment();
    long clusterId = identityManager.getClusterId();
    active =
        new ActiveController(
            environment,
            config,
            clusterId,
            stateMachine,
            detector,
            supervisor,
            log,
            new UpdatePublisher(environment.loop(), messenger, stateMachine, clusterId, term),
            new VoterReconciler(stateMachine, log, voterTracker),
            identityManager::isNodeStarting,
            identityManager::listLogHolders,
            backup);
    if (identityManager.getDurableIdentity().evidence().isLossAccepted()) {
      active.requireIdentifierSkip();
    }
    active.start();
    detector.forEachResponsiveNode(this::answerHeartbeat);
  }

  @Override
  public void onLeadershipLost() {
    if (active != null) {
      LOG.info("No longer leading the controller");
      active.close();
      active = null;
    }
  }

  @Override
  public void onFailureChanged(@Nullable String failure) {
    identityManager.setLogFailure(failure);
  }

  /**
   * The failure may be transient and common to all voters, and only a quorum can admit a new id.
   */
  @Override
  public void onStorageDamaged() {
    if (identityManager.canReplaceVoter()) {
      LOG.warn("Replacing the unusable consensus log; this node catches up before it votes");
      replacedVoters.increment();
      replaceVoterId();
    }
  }

  @Override
  public void onLogDiverged(String reason) {
    identityManager.markDiverged(reason);
  }

  private void replaceVoterId() {
    log.retireVoter();
    onLeadershipLost();
    isLogOpen = false;
    identityManager.replaceVoter(this::openLog);
  }

  /** Until the log is open, {@code index} may still come from the previous voter id. */
  private void onApplied(long index) {
    voterTracker.adoptVoters(identityManager.getClusterId(), stateMachine.getVoters());
    if (isLogOpen) {
      hasJoined = true;
      identityManager.setAppliedIndex(index);
    }
  }

  private void openLog(DiskIdentity identity) {
    hasJoined =
        identity.consensusIndex() > 0 || identity.founders().containsValue(identity.voterId());
    log.open(
        new ConsensusLog.Membership(
            identity.clusterId(),
            identity.voterId(),
            identity.founders(),
            identity.consensusIndex(),
            identity.evidence().isLossAccepted() ? computeTermAfterLoss() : 0,
            isNewMember),
        this);
  }

  /**
   * Raft treats entries of equal term and index as identical, so a term of the lost entries must
   * not recur. Those may follow another accepted loss, which no fixed step would exceed.
   */
  private long computeTermAfterLoss() {
    return TimeUnit.MILLISECONDS.toMicros(environment.loop().getClock().getTimeMillis());
  }

  private void onHeartbeat(Endpoint sender, Heartbeat heartbeat) {
    int nodeId = sender.nodeId();
    if (heartbeat.clusterId() != 0 && heartbeat.clusterId() != identityManager.getClusterId()) {
      foreignHeartbeats.increment();
      if (reportedForeignNodeIds.add(nodeId)) {
        LOG.warn(
            "Refusing nodeId={}, which belongs to clusterId={}",
            nodeId,
            Long.toHexString(heartbeat.clusterId()));
      }
      return;
    }
    detector.onHeartbeat(nodeId, heartbeat);
    answerHeartbeat(nodeId, heartbeat);
  }

  private void answerHeartbeat(int nodeId, Heartbeat heartbeat) {
    if (active == null) {
      return;
    }
    active.answerHeartbeat(nodeId, heartbeat);
  }

  private void runIfLeader(Consumer<ActiveController> action) {
    if (active != null) {
      action.accept(active);
    }
  }
}
