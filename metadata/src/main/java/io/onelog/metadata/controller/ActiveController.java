package io.onelog.metadata.controller;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.loop.Cancellable;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMembership;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.ShardInfo;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.protocol.CommandRequest;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.protocol.UpdatePart;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.metadata.state.ControllerRecord;
import io.onelog.metadata.state.ControllerRecord.SetLiveness;
import io.onelog.metadata.state.ControllerStateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work of the controller's leader during one term. */
final class ActiveController {
  private static final Logger LOG = LoggerFactory.getLogger(ActiveController.class);

  /** Expiry is checked this many times per retention period: every 10 minutes for 7 days. */
  private static final int EXPIRY_CHECKS_PER_RETENTION = 1000;

  private static final int MIN_SKIPPED_ID_COUNT = 4096;

  private final EventLoop loop;
  private final RandomGenerator random;
  private final MetadataConfig config;
  private final long clusterId;
  private final int newestVersion;
  private final ControllerStateMachine stateMachine;
  private final FailureDetector detector;
  private final NodeSupervisor supervisor;
  private final Supplier<List<NodeDescriptor>> logHolders;
  private final @Nullable ControllerBackup backup;
  private final ProposalQueue proposals;
  private final ElectionCoordinator elections;
  private final UpdatePublisher publisher;
  private final VoterReconciler voterReconciler;
  private final Cancellable planningTimer;
  private final Cancellable expiryTimer;
  private final Cancellable checkTimer;
  private final Counter nodeFailures;
  private final Counter electionCount;
  private final Counter expiredGroups;
  private final Counter startedMoves;
  private final Counter completedMoves;
  private final Counter demotionCount;

  private ControllerRecord.@Nullable SkipIdentifiers skipRecord;
  private boolean hasSkippedIdentifiers;
  private boolean isClosed;

  ActiveController(
      Environment environment,
      MetadataConfig config,
      long clusterId,
      ControllerStateMachine stateMachine,
      FailureDetector detector,
      NodeSupervisor supervisor,
      ConsensusLog log,
      UpdatePublisher publisher,
      VoterReconciler voterReconciler,
      IntPredicate isNodeStarting,
      Supplier<List<NodeDescriptor>> logHolders,
      @Nullable ControllerBackup backup) {
    this.backup = backup;
    this.loop = environment.loop();
    this.random = loop.getRandom();
    this.config = config;
    this.clusterId = clusterId;
    this.newestVersion = environment.getVersionGate().getNewestVersion().getNumber();
    this.stateMachine = stateMachine;
    this.detector = detector;
    this.supervisor = supervisor;
    this.logHolders = logHolders;
    this.publisher = publisher;
    this.voterReconciler = voterReconciler;
    this.proposals =
        new ProposalQueue(
            environment,
            config,
            log,
            Math.max(
                stateMachine.getRunningTimeMs(), backup == null ? 0 : backup.getRunningTimeMs()),
            Math.max(
                stateMachine.getActivityTimeMs(), backup == null ? 0 : backup.getActivityTimeMs()));
    this.elections = new ElectionCoordinator(loop, config, proposals, isNodeStarting);
    this.nodeFailures = environment.metrics().counter("onelog.metadata.node.failures");
    this.electionCount = environment.metrics().counter("onelog.metadata.elections");
    this.expiredGroups = environment.metrics().counter("onelog.metadata.groups.expired");
    this.startedMoves = environment.metrics().counter("onelog.metadata.moves.started");
    this.completedMoves = environment.metrics().counter("onelog.metadata.moves.completed");
    this.demotionCount = environment.metrics().counter("onelog.metadata.demotions");
    Duration expiryInterval =
        config
            .groupRetention()
            .dividedBy(EXPIRY_CHECKS_PER_RETENTION)
            .plus(config.failureTimeout());
    this.expiryTimer = loop.schedulePeriodic(expiryInterval, this::expireGroups);
    this.checkTimer = loop.schedulePeriodic(getCheckInterval(), this::checkNodes);
    this.planningTimer = loop.schedulePeriodic(config.retryInterval(), this::planMoves);
  }

  /** Acts on what the failure detector already knows. */
  void start() {
    detector.onLeadershipAcquired();
    proposeDueChanges();
  }

  /**
   * Makes this term commit one {@link ControllerRecord.SkipIdentifiers} before it answers further
   * heartbeats.
   */
  void requireIdentifierSkip() {
    if (skipRecord == null && stateMachine.isInitialized()) {
      skipRecord =
          new ControllerRecord.SkipIdentifiers(
              random.nextInt(MIN_SKIPPED_ID_COUNT, 2 * MIN_SKIPPED_ID_COUNT), logHolders.get());
    }
  }

  void close() {
    isClosed = true;
    proposals.close();
    expiryTimer.cancel();
    checkTimer.cancel();
    planningTimer.cancel();
  }

  /**
   * A booting voter gets no answer, and so cannot register, until it has its vote. A node that
   * looks healthy therefore counts toward the controller's quorum, and the next disk may be
   * replaced.
   */
  void answerHeartbeat(int nodeId, Heartbeat heartbeat) {
    if (stateMachine.mayReuseIncarnations()) {
      return;
    }
    if (hasForgottenLogHolder()) {
      if (hasSkippedIdentifiers) {
        skipRecord = null;
        hasSkippedIdentifiers = false;
      }
      requireIdentifierSkip();
    } else if (heartbeat.isLossAccepted()) {
      requireIdentifierSkip();
    }
    if (skipRecord != null && !hasSkippedIdentifiers) {
      // A node keeps its flag until it has an answer.
      proposals.proposeOnce(skipRecord);
      return;
    }
    boolean isAdmitted = voterReconciler.admitVoter(nodeId, heartbeat);
    if (stateMachine.isInitialized()
        && (isAdmitted || stateMachine.getBootId(nodeId) == heartbeat.bootId())) {
      publisher.answerHeartbeat(nodeId, heartbeat);
    }
  }

  /**
   * Returns whether a running node proves that this log has lost its registration, while no storage
   * node has registered, so that no shard has continued without its logs.
   */
  private boolean hasForgottenLogHolder() {
    ClusterMetadata metadata = stateMachine.getMetadata();
    for (NodeInfo node : metadata.getNodes()) {
      if (node.hasRole(NodeRole.STORAGE)
          && detector.isResponsive(node.id())
          && detector.isAlive(node, stateMachine.getBootId(node.id()))) {
        return false;
      }
    }
    return metadata.getSessionStream() != null
        && logHolders.get().stream()
            .anyMatch(
                node ->
                    metadata.getNode(node.id()) == null
                        && !metadata.getMembership().isRemoved(node.id()));
  }

  void onCommandRequest(CommandRequest request, long nowNanos) {
    if (request.term() == publisher.getTerm() && stateMachine.isInitialized()) {
      proposals.proposeBatch(request.replaceExpiredCommands(nowNanos));
    }
  }

  void onUpdateAck(int nodeId, UpdatePart.Ack ack) {
    publisher.onAck(nodeId, ack);
  }

  void onLogEnds(int nodeId, List<LogEnd> logEnds) {
    elections.addVotes(stateMachine.getMetadata(), nodeId, logEnds);
    elections.decideElections(stateMachine.getMetadata());
  }

  /** Proposes whatever the state, the failure detector and the votes call for. */
  void proposeDueChanges() {
    proposeDueChanges(true);
  }

  private Duration getCheckInterval() {
    return config.heartbeatInterval().dividedBy(2);
  }

  /** Commands wait for the death of a storage node, so it is declared exactly at its deadline. */
  private void checkNodes() {
    proposeDueChanges();
    long nowNanos = loop.getMonotonicNanos();
    for (NodeInfo node : stateMachine.getMetadata().getLiveNodes(NodeRole.STORAGE)) {
      long deadlineNanos = detector.getDeadlineNanos(node.id());
      if (deadlineNanos > nowNanos && deadlineNanos < nowNanos + getCheckInterval().toNanos()) {
        loop.schedule(
            Duration.ofNanos(deadlineNanos - nowNanos),
            () -> {
              if (!isClosed) {
                proposeDueChanges(false);
              }
            });
      }
    }
  }

  /**
   * A lost site has hundreds of gateways, whose deadlines are spread over a heartbeat interval.
   * Each entry sends every node an image and delays the elections, so unless {@code
   * includesGateways}, their liveness waits for the next periodic check.
   */
  private void proposeDueChanges(boolean includesGateways) {
    proposals.expireProposals();
    if (!stateMachine.isInitialized()) {
      proposals.proposeOnce(
          new ControllerRecord.InitializeCluster(
              clusterId,
              backup == null ? config.clusterSettings() : backup.getInitialSettings(),
              voterReconciler.getInitialVoters(),
              newestVersion));
      return;
    }
    if (stateMachine.isRestoring()) {
      continueRestore();
    }
    detector.detectOwnPause();
    ClusterMetadata metadata = stateMachine.getMetadata();
    for (NodeInfo node : metadata.getNodes()) {
      if ((includesGateways || node.hasRole(NodeRole.STORAGE))
          && detector.isAlive(node, stateMachine.getBootId(node.id())) != node.alive()) {
        proposals.proposeOnce(new SetLiveness(node.id(), node.incarnation(), !node.alive()));
      }
    }
    elections.decideElections(metadata);
    voterReconciler.advanceChange(proposals);
  }

  private void continueRestore() {
    if (backup == null) {
      throw new NodeRefusedException(
          "the cluster is being restored, but `onelog restore` has not run on this voter; start it again, so that another voter leads");
    }
    ControllerRecord record =
        backup.findDueRecord(stateMachine, config.clusterSettings().initialNodeCount());
    if (record != null) {
      proposals.proposeOnce(record);
    }
  }

  /** Applies a committed entry and tells the nodes its effects. */
  void applyEntry(long index, ControllerEntry entry) {
    ClusterMetadata previousMetadata = stateMachine.getMetadata();
    GroupDirectory previousGroups = stateMachine.getGroups();
    List<Runnable> responses = new ArrayList<>();
    stateMachine.apply(
        index,
        entry,
        (batch, results) -> {
          CommandResponse response =
              new CommandResponse(batch.bootId(), batch.lane(), batch.sequence(), index, results);
          responses.add(() -> publisher.sendResponse(batch.nodeId(), response));
        });
    proposals.onCommitted(entry);
    hasSkippedIdentifiers |= skipRecord != null && entry.records().contains(skipRecord);
    // A silent node gets its delta when it returns, so nothing queues up for it meanwhile.
    publisher.publishChanges(detector::isResponsive);
    responses.forEach(Runnable::run);
    if (entry.records().stream().anyMatch(ControllerRecord.ExpireGroups.class::isInstance)) {
      reportExpiredGroups(previousGroups);
    }
    if (stateMachine.getMetadata().getVersion() != previousMetadata.getVersion()) {
      reportChanges(previousMetadata, stateMachine.getMetadata());
      proposeDueChanges(false);
    }
  }

  void propose(ControllerRecord record) {
    proposals.proposeOnce(record);
  }

  private void planMoves() {
    voterReconciler.announceVotersToDeadNodes();
    supervisor.planMoves().forEach(proposals::proposeOnce);
  }

  private void expireGroups() {
    if (stateMachine.getGroups().getGroups().stream()
            .anyMatch(group -> !group.hasMembers() || group.protection().isProvisional())
        || !stateMachine.getMetadata().getReaders().unreadTotals().isEmpty()) {
      proposals.proposeOnce(
          new ControllerRecord.ExpireGroups(config.groupRetention().toMillis(), true));
    }
  }

  private void reportExpiredGroups(GroupDirectory previousGroups) {
    List<String> groupIds =
        previousGroups.getGroups().stream()
            .map(GroupInfo::groupId)
            .filter(id -> stateMachine.getGroups().getGroup(id) == null)
            .toList();
    expiredGroups.increment(groupIds.size());
    if (!groupIds.isEmpty()) {
      LOG.warn(
          "Expired the unprotected groups that were unused for {}: {}",
          config.groupRetention(),
          groupIds);
    }
  }

  private void reportChanges(ClusterMetadata previous, ClusterMetadata metadata) {
    MetadataDelta delta = MetadataDelta.between(previous, metadata);
    ClusterMembership membership = delta.membership();
    if (membership != null) {
      LOG.info(
          "Membership: drainingIds={}, removedIds={}, isBalancing={}, {}",
          membership.drainingIds(),
          membership.removedIds(),
          membership.isBalancing(),
          membership.upgrade());
      reportDecisions(previous.getMembership(), membership);
    }
    for (NodeInfo node : delta.nodes()) {
      NodeInfo previousNode = previous.getNode(node.id());
      if (previousNode != null
          && previousNode.alive() == node.alive()
          && previousNode.incarnation() == node.incarnation()) {
        continue;
      }
      LOG.info(
          "nodeId={} is {} in incarnation={}",
          node.id(),
          node.alive() ? "alive" : "dead",
          node.incarnation());
      if (!node.alive()) {
        nodeFailures.increment();
      }
    }
    delta
        .shards()
        .forEach(
            (shardId, shard) -> {
              if (shard.hasLeader() && previous.getLeaderId(shardId) == ShardInfo.NO_NODE) {
                electionCount.increment();
              }
              ShardInfo before = previous.getShard(shardId);
              if (before != null && (before.move() == null) != (shard.move() == null)) {
                (shard.move() == null ? completedMoves : startedMoves).increment();
              }
            });
  }

  private void reportDecisions(ClusterMembership previous, ClusterMembership membership) {
    membership
        .demotions()
        .forEach(
            (nodeId, demotion) -> {
              if (!previous.isDemoted(nodeId)) {
                demotionCount.increment();
                LOG.warn("Demoted nodeId={} for a {}", nodeId, demotion.describe());
              }
            });
    previous.demotions().keySet().stream()
        .filter(nodeId -> !membership.isDemoted(nodeId))
        .forEach(nodeId -> LOG.info("nodeId={} may lead again", nodeId));
    if (!Objects.equals(membership.loadProfile(), previous.loadProfile())) {
      LOG.info("Balancing follows new measurements of the shards' sizes and traffic");
    }
    if (!membership.replacements().equals(previous.replacements())) {
      LOG.warn("Dead nodes that are being replaced: {}", membership.replacements());
    }
  }
}
