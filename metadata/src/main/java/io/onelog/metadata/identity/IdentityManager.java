package io.onelog.metadata.identity;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.DelayTracker;
import io.onelog.metadata.DiskStatus;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.protocol.AbsenceDeclaration;
import io.onelog.metadata.protocol.DiskAnnouncement;
import io.onelog.metadata.protocol.DiskState;
import io.onelog.metadata.protocol.DiskVersion;
import io.onelog.metadata.protocol.IdentityRequest;
import io.onelog.metadata.protocol.IdentityResponse;
import io.onelog.metadata.protocol.LossAcceptance;
import io.onelog.metadata.protocol.RemovalNotice;
import io.onelog.metadata.protocol.VoterStatus;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.Messenger;
import io.onelog.transport.PeerListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies a node's data directory at boot, then keeps raising and announcing its generation.
 *
 * <p>A generation is announced only once it is durable, and nodes store and pass on the greatest
 * that they have heard. So a directory whose generation is below a witness's is an erased disk or
 * an older copy. The generation stands still until the directory is verified, or an old copy could
 * outgrow the evidence against it while it waits.
 */
public final class IdentityManager {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityManager.class);

  private final EventLoop loop;
  private final MetadataConfig config;
  private final NodeDescriptor node;
  private final VoterTracker voterTracker;
  private final Messenger messenger;
  private final IdentityWriter writer;
  private final DiskWitness witness;
  private final Declarations declarations;
  private final IsrPeers isrPeers = new IsrPeers();
  private final List<Runnable> divergenceListeners = new ArrayList<>();
  private final long requestId;
  private final Counter replacedDisks;
  private @Nullable MetadataClient client;
  private MetadataView savedView = new MutableMetadataView();
  private @Nullable IdentityVerifier verifier;
  private Consumer<DiskIdentity> verificationCallback = _ -> {};
  private Runnable quorumLossListener = () -> {};
  private long walId;
  private LongSupplier walPosition;

  /** The outcome of the verification, which {@link #getState} refines. */
  private DiskState outcome = DiskState.UNVERIFIED;

  private List<Integer> loggedAwaitedNodeIds = List.of();
  private List<Integer> acceptedLossNodeIds = List.of();
  private long acceptedLossEndNanos;
  private boolean isOlderCopy;
  private boolean isLossAccepted;
  private boolean isStopPlanned;
  private long appliedIndex;
  private long incarnation;
  private @Nullable String logFailure;

  /** Loads the identity file, which blocks. */
  public IdentityManager(
      Environment environment,
      MetadataConfig config,
      NodeDescriptor node,
      VoterTracker voterTracker,
      Messenger messenger,
      FileSystem fileSystem) {
    this.loop = environment.loop();
    this.config = config;
    this.node = node;
    this.voterTracker = voterTracker;
    this.messenger = messenger;
    this.writer = new IdentityWriter(environment, config, node.id(), fileSystem);
    this.witness = new DiskWitness(loop, config, writer::getDurableIdentity);
    this.declarations = new Declarations(fileSystem, writer.getExecutor());
    this.isLossAccepted = writer.getDurableIdentity().evidence().isLossAccepted();
    this.walId = writer.getDurableIdentity().evidence().walId();
    this.walPosition = writer.getDurableIdentity().evidence()::walPosition;
    this.requestId = DiskIdentity.createId(loop.getRandom());
    this.replacedDisks = environment.metrics().counter("onelog.metadata.disk.replacements");
    new DiskStateGauges(environment).startSampling(() -> outcome, this::isDiverged, witness);
  }

  /** Sets the source of the node's metadata. It must be called before {@link #start}. */
  public void setClient(MetadataClient newClient) {
    client = newClient;
  }

  /** Verifies the directory, and calls {@code onVerified} once the outcome is durable. */
  public void start(Consumer<DiskIdentity> onVerified) {
    verificationCallback = onVerified;
    loop.execute(this::startVerification);
  }

  /** Returns the identity that is on disk. */
  public DiskIdentity getDurableIdentity() {
    return writer.getDurableIdentity();
  }

  /** Returns whether the disk has blocked the identity file's write for a command timeout. */
  public boolean isWriteOverdue() {
    return writer.isWriteOverdue(config.commandTimeout());
  }

  public DelayTracker getWriteDelays() {
    return writer.getWriteDelays();
  }

  /** Returns the disk id, or 0 while the directory is new, a known older copy, or diverged. */
  public long getUnrefutedDiskId() {
    return isDiverged()
            || getClusterId() == 0
            || getDurableIdentity().nodeId() != node.id()
            || (verifier != null && isOlderCopy)
        ? 0
        : writer.getCurrentIdentity().diskId();
  }

  /** Returns the cluster that the directory belongs to, or 0 if that is not known yet. */
  public long getClusterId() {
    return getDurableIdentity().clusterId();
  }

  /** Returns whether the directory is declared a copy, and is not verified yet. */
  public boolean isRestored() {
    return outcome == DiskState.UNVERIFIED && declarations.contains(Declaration.RESTORED);
  }

  public DiskStatus getStatus() {
    Map<Integer, List<Integer>> awaitedNodeIds = witness.collectAwaitedNodeIds();
    if (verifier != null && getClusterId() != 0 && !verifier.listAwaitedNodeIds().isEmpty()) {
      awaitedNodeIds.put(node.id(), verifier.listAwaitedNodeIds());
    }
    RunningNodes running = collectRunningNodes();
    return new DiskStatus(
        awaitedNodeIds,
        isDiverged() ? List.of(node.id()) : witness.listExcludedNodeIds(),
        witness.listResponsiveNodeIds(),
        voterTracker.getVoters().getNodeIds().stream()
            .filter(id -> id != node.id() && !witness.isResponsive(id))
            .toList(),
        running.listUnregisteredIds(),
        running.listOutdatedIds(),
        running.listRestoredIds(),
        running.collectLogFailures(),
        verifier != null && verifier.isUninitialized());
  }

  private RunningNodes collectRunningNodes() {
    Map<Integer, DiskState> states = witness.collectStates();
    states.put(node.id(), getState());
    Map<Integer, VoterStatus> statuses = witness.collectVoterStatuses();
    statuses.put(node.id(), getVoterStatus());
    return new RunningNodes(voterTracker.getVoters(), states, statuses);
  }

  /** Returns whether a process of {@code nodeId} runs, and may still register with its votes. */
  public boolean isNodeStarting(int nodeId) {
    return nodeId == node.id() ? incarnation == 0 : witness.isStarting(nodeId);
  }

  /** Returns the other running nodes of this cluster that may hold logs and have no controller. */
  public List<NodeDescriptor> listLogHolders() {
    return witness.listLogHolders();
  }

  private @Nullable NodeDescriptor describeLogHolder() {
    return node.hasRole(NodeRole.STORAGE)
            && getDurableIdentity().hasRegistered()
            && !requireNonNull(client).isControllerReachable()
        ? node
        : null;
  }

  /** Sets the metadata by which this node answers others until it has registered. */
  public void setSavedView(MetadataView view) {
    savedView = view;
  }

  /** Sets the write-ahead log's id and durable position, which each generation records. */
  public void setWal(long newWalId, LongSupplier supplier) {
    walId = newWalId;
    walPosition = supplier;
  }

  /** Adds what runs when the directory is found to have diverged, or at once after such a boot. */
  public void addDivergenceListener(Runnable listener) {
    divergenceListeners.add(listener);
  }

  /** Records that the controller has committed {@code newIncarnation} for this process. */
  public void setIncarnation(long newIncarnation) {
    incarnation = newIncarnation;
  }

  /** Records that the local voter has applied {@code index}. */
  public void setAppliedIndex(long index) {
    appliedIndex = index;
  }

  /** Records that this process ends by no crash, and then calls {@code onDurable}. */
  public void recordPlannedStop(Runnable onDurable) {
    isStopPlanned = true;
    if (outcome == DiskState.UNVERIFIED) {
      onDurable.run();
    } else {
      writer.runAfterNextWrite(onDurable);
    }
  }

  /** Records why the local consensus log is not running, or null once it is. */
  public void setLogFailure(@Nullable String failure) {
    logFailure = failure;
  }

  /**
   * Returns whether this node has no vote to lose, or the other voters can admit a new voter id.
   */
  public boolean canReplaceVoter() {
    return !voterTracker.getVoters().contains(node.id())
        || witness.hasQuorumWithoutSelf(voterTracker.getVoters())
        || (listAcceptedLossNodeIds().contains(node.id())
            && witness.collectVoterStatuses().values().stream()
                .anyMatch(VoterStatus::isControllerReachable));
  }

  /** Sets what runs when an accepted loss leaves no quorum, and this node has the newest log. */
  public void setQuorumLossListener(Runnable listener) {
    quorumLossListener = listener;
  }

  /** Takes a new voter id, and calls {@code onDurable} once the old one cannot return. */
  public void replaceVoter(Consumer<DiskIdentity> onDurable) {
    appliedIndex = 0;
    writer.changeIdentity(writer.getCurrentIdentity().withNewVoter(loop.getRandom()), onDurable);
  }

  /**
   * Isolates this node from all others, also after a restart, so that nothing overwrites its logs.
   */
  public void markDiverged(String reason) {
    if (outcome == DiskState.DIVERGED) {
      return;
    }
    LOG.error(
        "nodeId={} has diverged from the cluster: {}. It keeps its data directory, which may hold commits that the cluster has lost, and serves nothing. Stop it, save them with `onelog log export`, and start it with an empty data directory",
        node.id(),
        reason);
    finishVerification(DiskState.DIVERGED, writer.getCurrentIdentity(), _ -> {});
    divergenceListeners.forEach(loop::execute);
  }

  private boolean isDiverged() {
    return outcome == DiskState.DIVERGED || getDurableIdentity().evidence().isDiverged();
  }

  private void startVerification() {
    DiskIdentity stored = getDurableIdentity();
    if (stored.nodeId() != node.id()) {
      throw new NodeRefusedException(
          "the data directory belongs to nodeId=" + stored.nodeId() + ", not nodeId=" + node.id());
    }
    voterTracker.bindToCluster(stored.clusterId());
    voterTracker.adoptVoters(stored.clusterId(), stored.evidence().voters());
    messenger.register(IdentityRequest.class, this::onRequest);
    messenger.register(IdentityResponse.class, this::onResponse);
    messenger.register(DiskAnnouncement.class, this::onAnnouncement);
    messenger.register(RemovalNotice.class, (_, notice) -> onRemoval(notice));
    messenger.register(LossAcceptance.class, (_, acceptance) -> acceptLoss(acceptance.nodeIds()));
    messenger.register(
        AbsenceDeclaration.class, (_, declaration) -> onAbsenceDeclared(declaration));
    messenger.addListener(new RefusalListener());
    messenger.setPeerFilter(
        new IdentityPeerFilter(
            messenger.getLocalEndpoint(),
            id -> outcome == DiskState.DIVERGED || witness.isExcluded(id),
            () -> verifier == null ? createAnnouncement() : null));
    if (isDiverged()) {
      markDiverged("an earlier process has recorded that");
    } else {
      verifier = new IdentityVerifier(loop, config, writer, voterTracker, witness, declarations);

      pollWitnesses();
    }
  }

  private void pollWitnesses() {
    tryFinishVerification();
    if (verifier == null) {
      return;
    }
    List<Integer> awaitedNodeIds = verifier.listAwaitedNodeIds();
    if (!awaitedNodeIds.isEmpty()
        && !awaitedNodeIds.equals(loggedAwaitedNodeIds)
        && messenger.getIncompatibleNodes().isEmpty()) {
      loggedAwaitedNodeIds = awaitedNodeIds;
      LOG.warn(
          "Waiting for nodes {} to verify the data directory: {}",
          awaitedNodeIds,
          getClusterId() == 0
              ? "a new cluster needs `onelog cluster init` and all voters, and a new node a majority"
              : "they may hold commits that the running nodes lack. Start them, or see `onelog node accept-loss --help`");
    }
    if (verifier.isUninitialized()) {
      declarations.reloadFiles();
    }
    if (verifier.isOverdue()) {
      voterTracker.queryVoters();
    }
    IdentityRequest request =
        new IdentityRequest(
            requestId,
            getClusterId(),
            getState(),
            getClusterId() == 0 ? List.of() : awaitedNodeIds,
            getClusterId() == 0 && declarations.contains(Declaration.NEW_CLUSTER),
            describeLogHolder());
    sendToWitnesses(verifier.collectWitnessIds(), request);
    loop.schedule(config.heartbeatInterval().dividedBy(4), this::pollWitnesses);
  }

  private void onRequest(Endpoint sender, IdentityRequest request) {
    witness.recordRequest(sender.nodeId(), request);
    if (verifier != null) {
      verifier.addRequest(request);
    }
    MetadataClient metadata = requireNonNull(client);
    ClusterMetadata image = (metadata.getIncarnation() == 0 ? savedView : metadata).getMetadata();
    messenger.send(
        sender,
        new IdentityResponse(
            request.requestId(),
            createAnnouncement(),
            getDurableIdentity().founders(),
            voterTracker.getVoters(),
            isRestored()
                ? List.copyOf(witness.copyVersions().keySet())
                : witness.listInterruptedNodeIds(sender.nodeId()),
            listAcceptedLossNodeIds(),
            IsrPeers.computePeers(image, sender.nodeId()),
            image.getMembership().removedIds(),
            metadata.isControllerReachable()
                && image.getNode(sender.nodeId()) == null
                && !image.getMembership().isRemoved(sender.nodeId())
                && collectRunningNodes().hasRegisteredStorageNode(image)));
  }

  private void onResponse(Endpoint sender, IdentityResponse response) {
    if (verifier != null && response.requestId() == requestId) {
      verifier.addResponse(sender.nodeId(), response);
      if (response.getClusterId() != 0) {
        voterTracker.adoptVoters(response.getClusterId(), response.voters());
      }
      compareHistories(sender.nodeId(), response.disks());
      if (verifier != null && verifier.isRegistrationLost()) {
        markDiverged("the controller has continued from before this node was added");
      }
      tryFinishVerification();
    }
  }

  private void onAnnouncement(Endpoint sender, DiskAnnouncement announcement) {
    boolean wasExcluded = witness.isExcluded(sender.nodeId());
    if (compareHistories(sender.nodeId(), announcement)) {
      witness.mergeVersions(sender.nodeId(), announcement);
    } else if (!wasExcluded && witness.isExcluded(sender.nodeId())) {
      LOG.error(
          "Refusing nodeId={}, whose data directory has diverged from this node's",
          sender.nodeId());
      if (verifier == null) {
        messenger.send(sender, createAnnouncement());
      }
    } else if (requireNonNull(client).getMetadata().getMembership().isRemoved(sender.nodeId())) {
      messenger.send(sender, new RemovalNotice(getClusterId()));
    }
  }

  private void onRemoval(RemovalNotice notice) {
    if (isDiverged() && notice.clusterId() == getClusterId()) {
      throw new NodeRefusedException(
          "node %d has been removed from the cluster; it had diverged, so run `onelog log export` before you erase its data directory"
              .formatted(node.id()));
    }
  }

  /** Returns whether {@code senderId} shares this node's cluster and history. */
  private boolean compareHistories(int senderId, DiskAnnouncement announcement) {
    if (getClusterId() == 0 || announcement.clusterId() != getClusterId()) {
      return false;
    }
    witness.compareHistories(senderId, announcement);
    if (!witness.isExcluded(senderId)) {
      return true;
    }
    if (VouchingRule.isMajority(voterTracker.getVoters(), witness::isInConflictWith)) {
      markDiverged(
          "nodes %s have continued from an older copy of a data directory"
              .formatted(witness.listExcludedNodeIds()));
    }
    return false;
  }

  /** The acceptance expires, so that it cannot end a later wait that the operator has not seen. */
  private void acceptLoss(List<Integer> nodeIds) {
    acceptedLossNodeIds = nodeIds;
    acceptedLossEndNanos = loop.getMonotonicNanos() + config.failureTimeout().toNanos();
    if (verifier != null) {
      verifier.acceptLoss(nodeIds);
    } else if (collectRunningNodes().findRecoverySource(nodeIds).equals(Optional.of(node.id()))) {
      isLossAccepted = true;
      writer.runAfterNextWrite(quorumLossListener);
    }
  }

  private void onAbsenceDeclared(AbsenceDeclaration declaration) {
    declarations.addWaivers(declaration.nodeIds());
    if (!declaration.isRelayed()) {
      sendToWitnesses(new TreeSet<>(), new AbsenceDeclaration(declaration.nodeIds(), true));
    }
  }

  private boolean hasReturned(int nodeId) {
    ClusterMetadata image = requireNonNull(client).getMetadata();
    return nodeId == node.id()
        || image.getMembership().isRemoved(nodeId)
        || witness.collectStates().get(nodeId) == DiskState.REGISTERED;
  }

  private List<Integer> listAcceptedLossNodeIds() {
    return loop.getMonotonicNanos() < acceptedLossEndNanos ? acceptedLossNodeIds : List.of();
  }

  private void tryFinishVerification() {
    if (verifier == null) {
      return;
    }
    if (!isOlderCopy && verifier.isOlderCopy()) {
      isOlderCopy = true;
      replacedDisks.increment();
      LOG.warn(
          "The data directory of nodeId={} is empty or an older copy; it catches up before it votes, and waits until the other voters have a quorum. If that wait lasts, see `onelog health`",
          node.id());
    }
    DiskIdentity verified = verifier.decideIdentity();
    if (verified != null) {
      boolean keepsVote = verified.voterId() == getDurableIdentity().voterId();
      voterTracker.bindToCluster(verified.clusterId());
      isLossAccepted |=
          keepsVote
              && voterTracker.getVoters().contains(node.id())
              && verifier.isVoterLossAccepted();
      isLossAccepted |= verifier.isControllerRolledBack();
      finishVerification(
          keepsVote ? DiskState.VERIFIED : DiskState.REPLACED, verified, verificationCallback);
    }
  }

  private void finishVerification(
      DiskState newOutcome, DiskIdentity identity, Consumer<DiskIdentity> onDurable) {
    verifier = null;
    outcome = newOutcome;
    writer.start(this::createNextGeneration, this::announceVersions);
    writer.changeIdentity(identity, onDurable);
  }

  private DiskIdentity createNextGeneration(DiskIdentity identity) {
    isLossAccepted &= !requireNonNull(client).isControllerReachable();
    DiskVersion version =
        isEveryNodeAlive() ? identity.version().withoutOldRuns() : identity.version();
    return identity
        .withVersion(version)
        .withNextGeneration(
            IdentityWriter.computeGenerationIncarnation(incarnation, client.getMetadata()),
            appliedIndex,
            new DiskIdentity.Evidence(
                writer.computeMinVouchingGeneration(),
                walPosition.getAsLong(),
                witness.copyVersions(),
                voterTracker.getVoters(),
                requireNonNullElse(
                    isrPeers.findPeers(requireNonNull(client), node.id()),
                    identity.evidence().isrPeers()),
                isStopPlanned,
                isDiverged(),
                walId,
                isLossAccepted,
                witness.copyStalledGenerations()));
  }

  private boolean isEveryNodeAlive() {
    return requireNonNull(client).isControllerReachable()
        && client.getMetadata().getNodes().stream().allMatch(NodeInfo::alive);
  }

  private void announceVersions() {
    Set<Integer> nodeIds = new TreeSet<>(voterTracker.getVoters().getNodeIds());
    nodeIds.addAll(getDurableIdentity().evidence().isrPeers().keySet());
    if (isDiverged()) {
      // It may have left every ISR, and the health of each node must name it.
      nodeIds.addAll(witness.copyVersions().keySet());
    } else {
      declarations.deleteObsoleteFiles(this::hasReturned);
    }
    sendToWitnesses(nodeIds, createAnnouncement());
  }

  /** A voter adds every node that it hears to {@code nodeIds}, so that each knows its state. */
  private void sendToWitnesses(Set<Integer> nodeIds, Message message) {
    if (getClusterId() != 0 && voterTracker.getVoters().contains(node.id())) {
      nodeIds.addAll(witness.listResponsiveNodeIds());
    }
    nodeIds.remove(node.id());
    nodeIds.forEach(nodeId -> messenger.send(Endpoint.ofNode(nodeId), message));
  }

  private DiskAnnouncement createAnnouncement() {
    Map<Integer, DiskVersion> versions = witness.copyVersions();
    versions.put(node.id(), getDurableIdentity().version());
    return new DiskAnnouncement(
        getClusterId(),
        getState(),
        versions,
        getVoterStatus(),
        writer.isStalled(),
        describeLogHolder());
  }

  private DiskState getState() {
    if (verifier != null && isOlderCopy) {
      return DiskState.REFUTED;
    }
    if (isRestored()) {
      return DiskState.RESTORED;
    }
    if (verifier != null && verifier.isVouched()) {
      return DiskState.VOUCHED;
    }
    return incarnation > 0 && !isDiverged() ? DiskState.REGISTERED : outcome;
  }

  private VoterStatus getVoterStatus() {
    return new VoterStatus(
        writer.getCurrentIdentity().consensusIndex(),
        logFailure,
        requireNonNull(client).isControllerReachable());
  }

  private final class RefusalListener implements PeerListener {

    @Override
    public void onConnectionRefused(Endpoint peer) {
      if (verifier != null) {
        verifier.addStoppedNode(peer.nodeId());
        tryFinishVerification();
      }
    }
  }
}
