package io.onelog.metadata.service;

import static java.util.Objects.requireNonNull;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.disk.FileSystem;
import io.onelog.core.disk.IoExecutor;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.MetadataClient;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.client.ControllerClient;
import io.onelog.metadata.consensus.ConsensusLog;
import io.onelog.metadata.controller.Controller;
import io.onelog.metadata.identity.DiskIdentity;
import io.onelog.metadata.identity.IdentityManager;
import io.onelog.metadata.identity.VoterTracker;
import io.onelog.metadata.load.LatencyReporter;
import io.onelog.metadata.load.LoadReporter;
import io.onelog.metadata.protocol.AbsenceDeclaration;
import io.onelog.metadata.protocol.AddressDeclaration;
import io.onelog.metadata.state.ControllerBackup;
import io.onelog.metadata.state.ControllerEntry;
import io.onelog.metadata.state.ControllerStateMachine;
import io.onelog.transport.Messenger;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A node's metadata client, with its disk identity and its controller voter if it has them. */
public final class MetadataService {
  private final Messenger messenger;
  private final ControllerClient client;
  private final VoterTracker voterTracker;
  private final @Nullable IdentityManager identityManager;
  private final @Nullable Controller controller;
  private final @Nullable ConsensusLog log;
  private final @Nullable VoterLagMonitor lagMonitor;
  private final @Nullable SavedImage savedImage;
  private final @Nullable ControllerHandover handover;
  private final @Nullable LoadReporter loadReporter;

  /** Null unless this node has registered another cluster address in an earlier boot. */
  private final @Nullable String addressChange;

  /**
   * Creates the components. The service keeps the addresses in {@code messenger} up to date.
   *
   * @param voters the cluster addresses, by node id, of the voters with which the cluster forms.
   *     Once it has formed, they only serve to find the current voters.
   * @param fileSystem the data directory; ignored, and may be null, on a gateway-only node
   * @param log null unless {@code node} has the controller role
   */
  public MetadataService(
      Environment environment,
      MetadataConfig config,
      NodeDescriptor node,
      Map<Integer, HostPort> voters,
      Messenger messenger,
      @Nullable FileSystem fileSystem,
      @Nullable ConsensusLog log) {
    boolean hasControllerRole = node.hasRole(NodeRole.CONTROLLER);
    if (voters.isEmpty() || hasControllerRole != (log != null)) {
      throw new IllegalArgumentException(
          "expected voters, and a consensus log exactly with the controller role: nodeId=%d, roles=%s, voters=%s"
              .formatted(node.id(), node.roles(), voters));
    }
    this.messenger = messenger;
    this.voterTracker = new VoterTracker(environment.loop(), config, messenger, voters);
    this.log = log;
    this.identityManager =
        hasControllerRole || node.hasRole(NodeRole.STORAGE)
            ? new IdentityManager(
                environment,
                config,
                node,
                voterTracker,
                messenger,
                requireNonNull(fileSystem, "fileSystem"))
            : null;
    this.controller =
        log == null
            ? null
            : new Controller(
                environment, config, voterTracker, messenger, requireNonNull(identityManager), log);
    this.client =
        new ControllerClient(environment, config, node, voterTracker, messenger, identityManager);
    new VersionPreparer(environment, config, client, identityManager == null ? null : fileSystem)
        .start();
    this.savedImage =
        identityManager != null
            ? new SavedImage(
                environment,
                config,
                node,
                client,
                requireNonNull(fileSystem),
                identityManager::getUnrefutedDiskId,
                this::createLogReplay)
            : null;
    ClusterMetadata image = savedImage == null ? ClusterMetadata.EMPTY : savedImage.readImage();
    this.addressChange = describeAddressChange(node, image.getNode(node.id()));
    new NodeKeyAuthorizer(environment, node, messenger, client, voters.keySet(), this::getClusterId)
        .start(image);
    this.handover =
        controller == null
            ? null
            : new ControllerHandover(environment.loop(), client, controller, requireNonNull(log));
    this.lagMonitor =
        controller == null
            ? null
            : new VoterLagMonitor(
                environment.loop(),
                config,
                controller::getAppliedVersion,
                client::getReceivedVersion);
    if (controller != null) {
      environment.loop().schedulePeriodic(config.heartbeatInterval(), this::retireVoterIfRemoved);
    }
    if (identityManager != null) {
      new LatencyReporter(
              environment,
              node,
              messenger,
              client,
              client.getLoopDelays(),
              identityManager.getWriteDelays())
          .start(config.slowNodes());
    }

    this.loadReporter =
        node.hasRole(NodeRole.STORAGE)
            ? new LoadReporter(environment, messenger, client, requireNonNull(fileSystem))
            : null;
    if (node.hasRole(NodeRole.STORAGE)) {
      requireNonNull(loadReporter).start(config);
      new SavedMemberships(environment.loop(), config, client, requireNonNull(fileSystem))
          .start(getSavedView());
      getIdentityManager().setSavedView(getSavedView());
    }
  }

  /** Returns the client. It may be used before {@link #start}. */
  public MetadataClient getClient() {
    return client;
  }

  /**
   * Creates a client that is confined to {@code otherLoop}. Call it on the main loop. It includes
   * {@link #watchLoop}.
   */
  public MetadataClient createLoopClient(EventLoop otherLoop) {
    return client.createLoopClient(otherLoop);
  }

  /** Withholds the node's heartbeats whenever {@code otherLoop} runs no tasks. */
  public void watchLoop(EventLoop otherLoop) {
    client.watchLoop(otherLoop);
  }

  /**
   * Sets where the load reports get the replicas and the disk's state. Requires the storage role.
   */
  public void setReplicaSource(LoadReporter.ReplicaSource source, BooleanSupplier isDiskFull) {
    requireNonNull(loadReporter).setSource(source, isDiskFull);
  }

  /** Requires the storage or the controller role. */
  public IdentityManager getIdentityManager() {
    return requireNonNull(identityManager);
  }

  /**
   * Returns a view of the image that the previous boot of a node with a disk saved. It is empty
   * unless this boot is late to register and nothing shows its disk to be old or damaged.
   */
  public MetadataView getSavedView() {
    return requireNonNull(savedImage).getView();
  }

  /**
   * Returns the oldest version of the users and rules that this node may use, even after a restart.
   */
  public long getEnforcedAccessVersion() {
    return savedImage == null
        ? client.getMetadata().getAccessControl().version()
        : savedImage.getSavedAccessVersion();
  }

  /**
   * See {@link Messenger#getIncompatibleNodes}. Peers refuse a moved node without a reason, so that
   * lists itself until one of the voters accepts it.
   */
  public Map<Integer, String> getIncompatibleNodes() {
    Map<Integer, String> reasons = new TreeMap<>(messenger.getIncompatibleNodes());
    int localId = client.getNodeId();
    if (addressChange != null
        && client.getIncarnation() == 0
        && voterTracker.getVoters().getNodeIds().stream()
            .noneMatch(id -> id != localId && messenger.isConnected(id))) {
      reasons.put(localId, addressChange);
    }
    return reasons;
  }

  private static @Nullable String describeAddressChange(
      NodeDescriptor node, @Nullable NodeInfo saved) {
    return saved == null || saved.descriptor().clusterAddress().equals(node.clusterAddress())
        ? null
        : Messenger.describeAddressChange(
            node.id(), node.clusterAddress(), saved.descriptor().clusterAddress());
  }

  /**
   * Makes a cluster that this node forms continue from {@code backup}. It precedes {@link #start}.
   */
  public void setBackup(ControllerBackup backup) {
    if (controller != null) {
      controller.setBackup(backup);
    }
  }

  /** Returns the state of this node's voter, or null unless it has one that is current. */
  public @Nullable ControllerStateMachine findCurrentState() {
    return controller != null && isVoter() && client.isControllerReachable() && !isVoterLagging()
        ? controller.getAppliedState()
        : null;
  }

  /** Returns the term of the controller's last known leader. */
  public long getControllerTerm() {
    return client.getControllerTerm();
  }

  /** Returns whether this node leads the controller. */
  public boolean isControllerLeader() {
    return controller != null && controller.isLeader();
  }

  /** Returns whether this node expects {@code nodeId} at {@code address}. */
  public boolean hasAddress(int nodeId, HostPort address) {
    return voterTracker.hasAddress(nodeId, address);
  }

  /**
   * Makes the running nodes accept {@code nodeId} only at {@code address}. It may have to be
   * repeated.
   */
  public void declareAddress(int nodeId, HostPort address) {
    voterTracker.sendToKnownNodes(new AddressDeclaration(nodeId, address, false));
  }

  /**
   * Lets the running nodes start without {@code nodeIds} until those return. It may have to be
   * repeated.
   */
  public void declareAbsence(List<Integer> nodeIds) {
    voterTracker.sendToKnownNodes(new AbsenceDeclaration(nodeIds, false));
  }

  /** Returns the index of the last entry that this node's voter has applied, or 0 without one. */
  public long getVoterVersion() {
    return controller == null ? 0 : controller.getAppliedVersion();
  }

  /**
   * Returns whether this node has a voter that is behind the controller's leader, or whose disk
   * hangs.
   */
  public boolean isVoterLagging() {
    return lagMonitor != null
        && isVoter()
        && (lagMonitor.isLagging() || getIdentityManager().isWriteOverdue());
  }

  /**
   * Verifies the data directory, then starts the voter and registers the node, all asynchronously.
   * A {@link io.onelog.metadata.NodeRefusedException} may later escape to the loop.
   */
  public void start() {
    boolean isRestored = identityManager != null && identityManager.isRestored();
    if (savedImage != null && !isRestored) {
      savedImage.start();
    }
    if (identityManager == null) {
      client.start();
      return;
    }
    identityManager.start(
        identity -> {
          if (isRestored) {
            requireNonNull(savedImage).start();
          }
          if (controller == null) {
            client.start();
          } else {
            controller.start(identity, client::start);
          }
        });
  }

  /** Asks another voter to lead the controller if this node does, then runs {@code onDone}. */
  public void handOverController(Runnable onDone) {
    if (handover == null) {
      onDone.run();
    } else {
      handover.start(onDone);
    }
  }

  /** Stops the voter. The other components end with the loop. */
  public void close() {
    if (log != null) {
      log.close();
    }
  }

  /** Returns a blocking task that rebuilds the image that the local voter has applied, if any. */
  private IoExecutor.Task<Optional<ClusterMetadata>> createLogReplay() {
    DiskIdentity identity = getIdentityManager().getDurableIdentity();
    if (log == null || identity.consensusIndex() == 0) {
      return Optional::empty;
    }
    return () -> {
      ControllerStateMachine state = new ControllerStateMachine();
      log.replayStoredLog(
          identity.voterId(),
          state::restoreSnapshot,
          (entry, index) -> {
            if (index <= identity.consensusIndex()) {
              state.apply(index, ControllerEntry.CODEC.decode(entry), (_, _) -> {});
            }
          });
      return Optional.of(state.getMetadata())
          .filter(_ -> state.getVersion() >= identity.consensusIndex());
    };
  }

  private long getClusterId() {
    return identityManager == null ? client.getClusterId() : identityManager.getClusterId();
  }

  private boolean isVoter() {
    return client.getMetadata().getMembership().voters().contains(client.getNodeId());
  }

  private void retireVoterIfRemoved() {
    if (client.isControllerReachable() && !isVoter()) {
      requireNonNull(controller).retireVoter(client.getReceivedVersion());
    }
  }
}
