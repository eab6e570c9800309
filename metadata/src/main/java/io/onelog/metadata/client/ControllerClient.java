package io.onelog.metadata.client;

import static io.onelog.metadata.ShardInfo.NO_NODE;
import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.loop.LoopCalls;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.DelayTracker;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.GroupDirectory;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.LogEnd;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeBuild;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.identity.DiskIdentity;
import io.onelog.metadata.identity.IdentityManager;
import io.onelog.metadata.identity.VoterTracker;
import io.onelog.metadata.protocol.CommandResponse;
import io.onelog.metadata.protocol.GroupDelta;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.LossAcceptance;
import io.onelog.metadata.protocol.MetadataDelta;
import io.onelog.metadata.protocol.MetadataUpdate;
import io.onelog.metadata.protocol.UpdatePart;
import io.onelog.metadata.state.CommandLane;
import io.onelog.metadata.state.NodeAdmission;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link MetadataClient} that talks to the controller's voters. */
public final class ControllerClient implements MetadataClient {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerClient.class);

  /** A deposed leader steps down long before it has answered this many heartbeats in time. */
  private static final int MAX_OLDER_UPDATE_COUNT = 50;

  private final EventLoop loop;
  private final MetadataConfig config;
  private final VersionGate versionGate;
  private final NodeDescriptor node;
  private final VoterTracker voterTracker;
  private final Messenger messenger;
  private final @Nullable IdentityManager identityManager;
  private final long bootId;
  private final CommandChannel clusterChannel;
  private final CommandChannel groupChannel;
  private final VoteReporter voteReporter;
  private final ImagePropagation propagation;
  private final Counter receivedParts;
  private final DelayTracker loopDelays;
  private final List<LoopMetadataClient> loopClients = new ArrayList<>();
  private final List<EventLoop> watchedLoops = new ArrayList<>();
  private final MutableMetadataView view = new MutableMetadataView();
  private final List<Consumer<GroupDirectory>> groupListeners = new ArrayList<>();

  /** The latest image, which the view hides until this process has registered. */
  private ClusterMetadata received = ClusterMetadata.EMPTY;

  private GroupDirectory groups = GroupDirectory.EMPTY;
  private Map<String, GroupMembership> savedMemberships = Map.of();
  private @Nullable UpdateAssembler assembler;
  private long clusterId;
  private long version;
  private long controllerTerm;
  private int controllerId = NO_NODE;
  private long lastUpdateNanos;
  private long confirmedHeartbeatNanos;
  private int olderUpdateCount;
  private volatile long leaseEndNanos = Long.MIN_VALUE;

  /** Another loop may still have an older image, from before the lease last lapsed. */
  private volatile long leaseStartVersion;

  private boolean needsSnapshot = true;
  private long registeredIncarnation;
  private boolean isRegistering;
  private boolean isStarted;

  /** {@code identityManager} is null on a node that has no data directory. */
  public ControllerClient(
      Environment environment,
      MetadataConfig config,
      NodeDescriptor node,
      VoterTracker voterTracker,
      Messenger messenger,
      @Nullable IdentityManager identityManager) {
    this.loop = environment.loop();
    this.config = config;
    this.versionGate = environment.getVersionGate();
    this.node =
        node.withBuild(
            new NodeBuild(
                versionGate.getBuild(),
                versionGate.getNewestVersion().getNumber(),
                config.failureTimeout().toMillis()));
    this.voterTracker = voterTracker;
    this.messenger = messenger;
    this.identityManager = identityManager;
    this.bootId = DiskIdentity.createId(loop.getRandom());
    this.clusterChannel =
        new CommandChannel(
            environment, config, node.id(), bootId, CommandLane.CLUSTER, this::sendToController);
    this.groupChannel =
        new CommandChannel(
            environment, config, node.id(), bootId, CommandLane.GROUP, this::sendToController);
    this.receivedParts = environment.metrics().counter("onelog.metadata.update.parts");
    this.loopDelays = new DelayTracker(loop);
    this.voteReporter = new VoteReporter(loop, this::sendToController);
    this.propagation = new ImagePropagation(loop, config, messenger, view);
    loop.schedulePeriodic(config.heartbeatInterval(), this::onTick);
    if (identityManager != null) {
      identityManager.setClient(this);
    }
  }

  /** Starts to send heartbeats and to register. The data directory, if any, must be verified. */
  public void start() {
    clusterId = identityManager == null ? 0 : identityManager.getClusterId();
    messenger.register(MetadataUpdate.class, this::onUpdate);
    messenger.register(UpdatePart.class, this::onUpdatePart);
    messenger.register(CommandResponse.class, this::onResponse);
    messenger.addListener(
        new PeerListener() {
          @Override
          public void onConnected(Endpoint peer) {
            if (peer.isMain() && voterTracker.getVoters().contains(peer.nodeId())) {
              sendHeartbeat(peer.nodeId());
            }
          }
        });
    isStarted = true;
    voterTracker.getVoters().getNodeIds().forEach(this::sendHeartbeat);
  }

  /** See {@link io.onelog.metadata.service.MetadataService#createLoopClient}. */
  public MetadataClient createLoopClient(EventLoop otherLoop) {
    LoopMetadataClient client =
        new LoopMetadataClient(this, loop, otherLoop, captureState(getMetadata()));
    loopClients.add(client);
    watchLoop(otherLoop);
    return client;
  }

  /** See {@link io.onelog.metadata.service.MetadataService#watchLoop}. */
  public void watchLoop(EventLoop otherLoop) {
    watchedLoops.add(otherLoop);
  }

  /** Returns the durations of the passes through all watched loops that precede the heartbeats. */
  public DelayTracker getLoopDelays() {
    return loopDelays;
  }

  @Override
  public ClusterMetadata getMetadata() {
    return view.getMetadata();
  }

  @Override
  public void addListener(Consumer<ClusterMetadata> listener) {
    view.addListener(listener);
  }

  /** Returns the term of the controller's last known leader. */
  public long getControllerTerm() {
    return controllerTerm;
  }

  @Override
  public int getNodeId() {
    return node.id();
  }

  @Override
  public long getIncarnation() {
    return getMetadata().getIncarnation(node.id());
  }

  @Override
  public boolean isControllerReachable() {
    return loop.getMonotonicNanos() < getReachableUntilNanos();
  }

  @Override
  public boolean isUpToDate(long imageVersion) {
    return loop.getMonotonicNanos() < leaseEndNanos && imageVersion >= leaseStartVersion;
  }

  @Override
  public GroupDirectory getGroups() {
    return isRegistered() ? groups : GroupDirectory.EMPTY;
  }

  @Override
  public GroupMembership getLastMembership(String groupId) {
    return isRegistered()
        ? MetadataClient.super.getLastMembership(groupId)
        : savedMemberships.getOrDefault(groupId, GroupMembership.EMPTY);
  }

  /** Sets the memberships, by group id, that the previous boot saved. */
  public void setSavedMemberships(Map<String, GroupMembership> memberships) {
    savedMemberships = memberships;
  }

  @Override
  public void addGroupListener(Consumer<GroupDirectory> listener) {
    groupListeners.add(listener);
  }

  @Override
  public void submit(Command command, Consumer<CommandResult> callback) {
    getChannel(CommandLane.of(command))
        .submit(command, getMetadata().getVersion(), propagation.wrapCallback(command, callback));
  }

  @Override
  public void reportLogEnds(List<LogEnd> logEnds) {
    voteReporter.addVotes(logEnds, received);
  }

  @Override
  public void renewIncarnation() {
    if (isRegistered() && !isRegistering) {
      register(registeredIncarnation);
    }
  }

  @Override
  public DiskStatus getDiskStatus() {
    return identityManager == null ? DiskStatus.EMPTY : identityManager.getStatus();
  }

  @Override
  public void stopWaitingFor(List<Integer> nodeIds) {
    for (int voterNodeId : voterTracker.getVoters().getNodeIds()) {
      messenger.send(Endpoint.ofNode(voterNodeId), new LossAcceptance(nodeIds));
    }
  }

  @Override
  public void reportDivergence(String reason) {
    requireNonNull(identityManager).markDiverged(reason);
  }

  /** Returns the consensus index of the last update from the controller's leader. */
  @Override
  public long getReceivedVersion() {
    return version;
  }

  /** Returns 0 until the directory is verified or the controller has answered. */
  public long getClusterId() {
    return clusterId;
  }

  private boolean isRegistered() {
    return registeredIncarnation > 0;
  }

  private CommandChannel getChannel(CommandLane lane) {
    return lane == CommandLane.CLUSTER ? clusterChannel : groupChannel;
  }

  private void onTick() {
    if (isStarted) {
      sendHeartbeatsThroughLoops();
      if (!isControllerReachable()) {
        voterTracker.queryVoters();
      }
    }
    voteReporter.sendVotes();
    clusterChannel.checkTimeouts();
    groupChannel.checkTimeouts();
  }

  /** Heartbeats wait for a task on each loop, so a stuck loop makes the whole node fail over. */
  private void sendHeartbeatsThroughLoops() {
    if (!loopDelays.isRunning()) {
      loopDelays.startOperation();
      LoopCalls.awaitAll(
          loop,
          watchedLoops,
          Function.identity(),
          (_, onDone) -> onDone.run(),
          () -> {
            loopDelays.finishOperation();
            voterTracker.getVoters().getNodeIds().forEach(this::sendHeartbeat);
          });
    }
  }

  private void sendHeartbeat(int voterNodeId) {
    DiskIdentity identity = identityManager == null ? null : identityManager.getDurableIdentity();
    messenger.send(
        Endpoint.ofNode(voterNodeId),
        new Heartbeat(
            clusterId,
            bootId,
            node.hasRole(NodeRole.STORAGE),
            needsSnapshot,
            identity == null || !node.hasRole(NodeRole.CONTROLLER) ? 0 : identity.voterId(),
            voterTracker.getVoters().version(),
            loop.getMonotonicNanos(),
            identity != null && identity.evidence().isLossAccepted()));
  }

  /** Drops {@code message} while the leader is silent, so that retries do not queue up for it. */
  private void sendToController(Message message) {
    if (controllerId != NO_NODE
        && loop.getMonotonicNanos() - lastUpdateNanos < config.failureTimeout().toNanos()) {
      messenger.send(Endpoint.ofNode(controllerId), message);
    }
  }

  private void onUpdatePart(Endpoint sender, UpdatePart part) {
    if (part.term() < controllerTerm) {
      return;
    }
    if (part.index() == 0 && (part.baseVersion() == 0 || part.baseVersion() == version)) {
      assembler = new UpdateAssembler(part.term(), part.baseVersion(), part.version(), groups);
      // A request that crossed the last message would start the whole transfer again.
      needsSnapshot = false;
    }
    if (assembler != null && assembler.addPart(part)) {
      receivedParts.increment();
      messenger.send(sender, new UpdatePart.Ack(part.version(), part.index()));
    }
  }

  private void onUpdate(Endpoint sender, MetadataUpdate update) {
    if (clusterId != 0 && update.clusterId() != clusterId) {
      return;
    }
    if (update.term() < controllerTerm || update.version() < version) {
      countOlderUpdate(update);
      return;
    }
    olderUpdateCount = 0;
    boolean isSnapshot = update.baseVersion() == 0;
    UpdateAssembler parts =
        update.partCount() == 0
            ? new UpdateAssembler(update.term(), update.baseVersion(), update.version(), groups)
            : assembler;
    assembler = null;
    if ((!isSnapshot && update.baseVersion() != version)
        || parts == null
        || !parts.hasAllPartsOf(update)) {
      if (!needsSnapshot) {
        needsSnapshot = true;
        sendHeartbeat(sender.nodeId());
      }
      return;
    }
    boolean isNewController = update.term() > controllerTerm;
    clusterId = update.clusterId();
    voterTracker.bindToCluster(clusterId);
    controllerTerm = update.term();
    controllerId = sender.nodeId();
    version = update.version();
    lastUpdateNanos = loop.getMonotonicNanos();
    clusterChannel.setLeaderClock(controllerTerm, update.sentAtNanos() - lastUpdateNanos);
    groupChannel.setLeaderClock(controllerTerm, update.sentAtNanos() - lastUpdateNanos);
    confirmedHeartbeatNanos = update.heartbeatSentAtNanos();
    needsSnapshot = false;
    applyUpdate(update, parts, isSnapshot);
    renewLease();
    if (!isRegistered() && !isRegistering) {
      register(received.getIncarnation(node.id()));
    }
    if (isNewController) {
      clusterChannel.sendBatch();
      groupChannel.sendBatch();
      voteReporter.sendVotes();
    }
  }

  /** Stops the node, whose restart then registers with the restored controller. */
  private void countOlderUpdate(MetadataUpdate update) {
    long ageNanos = loop.getMonotonicNanos() - update.heartbeatSentAtNanos();
    if (ageNanos < config.failureTimeout().toNanos()
        && ++olderUpdateCount > MAX_OLDER_UPDATE_COUNT) {
      throw new IllegalStateException(
          "the controller was restored from a backup: it has term=%d and version=%d, after term=%d and version=%d; restart this node"
              .formatted(update.term(), update.version(), controllerTerm, version));
    }
  }

  /** Replaces both images before any listener runs, so that listeners see one version. */
  private void applyUpdate(MetadataUpdate update, UpdateAssembler parts, boolean isSnapshot) {
    GroupDelta groupDelta = update.groups();
    if (groupDelta != null) {
      groups = parts.completeGroups(groupDelta);
    }
    MetadataDelta lastDelta = update.metadata();
    if (lastDelta != null) {
      MetadataDelta metadataDelta = parts.completeDelta(lastDelta);
      received = metadataDelta.applyTo(isSnapshot ? ClusterMetadata.EMPTY : received, controllerId);
      for (NodeInfo changed : metadataDelta.nodes()) {
        voterTracker.setRegisteredNode(changed);
      }
      voterTracker.adoptVoters(clusterId, received.getMembership().voters());
      String refusal = NodeAdmission.findRefusal(received, node);
      if (refusal != null) {
        throw new NodeRefusedException(refusal);
      }
      NodeAdmission.adoptVersion(received.getMembership(), versionGate);
      voteReporter.removeObsoleteVotes(received);
      publishMetadata();
    } else {
      sendStateToLoops(getMetadata());
    }
    if (groupDelta != null) {
      publishGroups();
    }
  }

  private void onResponse(Endpoint sender, CommandResponse response) {
    // If the preceding update was lost, the batch is repeated and answered again.
    if (response.version() <= version) {
      getChannel(response.lane()).onResponse(response);
    }
  }

  private void register(long previousIncarnation) {
    isRegistering = true;
    long diskId = identityManager == null ? 0 : identityManager.getDurableIdentity().diskId();
    clusterChannel.submitRegistration(
        new Command.RegisterNode(node, diskId, previousIncarnation), this::onRegistrationResult);
  }

  private void onRegistrationResult(CommandResult result) {
    isRegistering = false;
    if (result.isOk()) {
      registeredIncarnation = result.value();
      if (identityManager != null) {
        identityManager.setIncarnation(registeredIncarnation);
      }
      LOG.info(
          "Registered nodeId={} in incarnation={} with clusterId={}",
          node.id(),
          registeredIncarnation,
          received.getClusterId());
      clusterChannel.open();
      groupChannel.open();
    } else if (!isRegistered()) {
      register(received.getIncarnation(node.id()));
    }
    publishMetadata();
    publishGroups();
    renewLease();
  }

  /**
   * The lease counts from the heartbeat, because its answer may have waited in a socket. An image
   * that awaits a backup lacks the source's users and streams, so it is never up to date.
   */
  private void renewLease() {
    if (isRegistered()
        && getMetadata().getVersion() == received.getVersion()
        && !received.getMembership().isRestoring()) {
      if (loop.getMonotonicNanos() >= leaseEndNanos) {
        leaseStartVersion = received.getVersion();
      }
      leaseEndNanos = confirmedHeartbeatNanos + config.failureTimeout().toNanos();
    }
  }

  /**
   * Shows the latest image if it holds this process's incarnation. During a renewal, an image with
   * a later one waits for the response that says whose it is.
   */
  private void publishMetadata() {
    long incarnation = received.getIncarnation(node.id());
    if (isRegistered() && incarnation == registeredIncarnation) {
      sendStateToLoops(received);
      view.publish(received);
    } else if (isRegistered() && !isRegistering) {
      throw new NodeRefusedException(
          "another process has registered as nodeId="
              + node.id()
              + " in incarnation="
              + incarnation);
    }
  }

  /** It precedes the listeners here, so that what they send to another loop follows the image. */
  private void sendStateToLoops(ClusterMetadata image) {
    loopClients.forEach(client -> client.sendState(captureState(image)));
  }

  private LoopMetadataClient.State captureState(ClusterMetadata image) {
    return new LoopMetadataClient.State(image, getGroups(), version, getReachableUntilNanos());
  }

  private long getReachableUntilNanos() {
    return isRegistered() ? lastUpdateNanos + config.failureTimeout().toNanos() : 0;
  }

  private void publishGroups() {
    if (isRegistered()) {
      List.copyOf(groupListeners).forEach(listener -> listener.accept(groups));
    }
  }
}
