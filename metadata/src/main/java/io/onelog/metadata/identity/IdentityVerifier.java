package io.onelog.metadata.identity;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.MetadataConfig;
import io.onelog.metadata.NodeRefusedException;
import io.onelog.metadata.VoterSet;
import io.onelog.metadata.protocol.DiskVersion;
import io.onelog.metadata.protocol.IdentityRequest;
import io.onelog.metadata.protocol.IdentityResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides from other nodes' answers when, and with which identity, a booting node takes part. */
final class IdentityVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityVerifier.class);

  /**
   * The failure timeouts for which restarted voters that vouch for each other wait for the absent
   * nodes. Those may be booting too, with better evidence.
   */
  private static final int COLD_START_TIMEOUT_COUNT = 5;

  /** The least such wait, which other nodes assume whatever this node's failure timeout is. */
  static final Duration MIN_COLD_START_DELAY = Duration.ofSeconds(5);

  /**
   * The failure timeouts after which a leader has declared a stopped node dead, or has stepped down
   * without its vote.
   */
  private static final int STOP_DETECTION_TIMEOUT_COUNT = 3;

  private final EventLoop loop;
  private final long timeoutNanos;
  private final IdentityWriter writer;
  private final long maxAnnouncedGeneration;
  private final VoterTracker voterTracker;
  private final DiskWitness witness;
  private final Declarations declarations;
  private final boolean trustsDataDirectories;
  private final long startNanos;

  /**
   * The latest answer of each other node. That of a former voter is evidence, but no part of a
   * majority.
   */
  private final Map<Integer, IdentityResponse> responses = new TreeMap<>();

  private final Map<Integer, Long> responseNanos = new TreeMap<>();
  private final Set<Integer> stoppedNodeIds = new TreeSet<>();
  private final Set<Integer> acceptedLossNodeIds = new TreeSet<>();
  private DiskIdentity stored;
  private Set<Integer> isrPeerIds = Set.of();
  private boolean isNewClusterDeclaredByPeer;

  /** The last time at which no majority of the voters was vouched for. */
  private long lastMinorityNanos;

  /** Until then, a witness that was unverified during this boot does not count as a survivor. */
  private long survivorDelayEndNanos = Long.MIN_VALUE;

  IdentityVerifier(
      EventLoop loop,
      MetadataConfig config,
      IdentityWriter writer,
      VoterTracker voterTracker,
      DiskWitness witness,
      Declarations declarations) {
    this.loop = loop;
    this.timeoutNanos = config.failureTimeout().toNanos();
    this.writer = writer;
    this.stored = writer.getDurableIdentity();
    this.maxAnnouncedGeneration = writer.getMaxAnnouncedGeneration();
    this.voterTracker = voterTracker;
    this.witness = witness;
    this.declarations = declarations;
    this.trustsDataDirectories = config.trustsDataDirectories();
    this.startNanos = loop.getMonotonicNanos();
    this.lastMinorityNanos = startNanos;
    setIsrPeers(stored.evidence().isrPeers());
    if (isUninitialized()) {
      LOG.info(
          "The data directory is empty, so this node joins an existing cluster. To form a new one, run `onelog cluster init`");
    }
  }

  void addResponse(int nodeId, IdentityResponse response) {
    responses.put(nodeId, response);
    responseNanos.put(nodeId, loop.getMonotonicNanos());
    if (response.getClusterId() == stored.clusterId()) {
      acceptLoss(response.acceptedLossNodeIds());
      if (response.disks().voter().isControllerReachable()) {
        setIsrPeers(response.isrPeers());
      } else if (!witness.isExcluded(nodeId)) {
        replaceRemovedPeers(response);
      }
    }
  }

  void addStoppedNode(int nodeId) {
    stoppedNodeIds.add(nodeId);
  }

  void addRequest(IdentityRequest request) {
    isNewClusterDeclaredByPeer |= request.isNewClusterDeclared();
  }

  /** Returns whether only {@code onelog cluster init} would let this node form a cluster. */
  boolean isUninitialized() {
    return stored.clusterId() == 0
        && getVoters().version() == 0
        && !isNewClusterDeclaredByPeer
        && !declarations.contains(Declaration.NEW_CLUSTER);
  }

  /** Stops waiting for {@code nodeIds}. */
  void acceptLoss(List<Integer> nodeIds) {
    acceptedLossNodeIds.addAll(nodeIds);
  }

  /** Returns the nodes to ask: the other voters and the ISR peers. */
  Set<Integer> collectWitnessIds() {
    Set<Integer> nodeIds = new TreeSet<>(getVoters().getNodeIds());
    nodeIds.addAll(isrPeerIds);
    nodeIds.remove(stored.nodeId());
    return nodeIds;
  }

  /** Returns the absent nodes for which the verification waits, once their answers are overdue. */
  List<Integer> listAwaitedNodeIds() {
    if (!isOverdue()) {
      return List.of();
    }
    Set<Integer> holderIds = createRule().findPossibleHolders();
    return holderIds.isEmpty() ? listAbsentVoters() : List.copyOf(holderIds);
  }

  /** Returns whether an operator has given up commits of a voter. */
  boolean isVoterLossAccepted() {
    return getVoters().getNodeIds().stream().anyMatch(acceptedLossNodeIds::contains);
  }

  /**
   * Returns whether most voters run on older copies. Copies from one stop do not refute each other.
   */
  boolean isControllerRolledBack() {
    return isMajority(createRule()::isRolledBack);
  }

  /** Returns whether this node has registered before, and a majority of the voters denies that. */
  boolean isRegistrationLost() {
    return isMajority(createRule()::deniesRegistration);
  }

  boolean isVouched() {
    return stored.clusterId() != 0
        && !declarations.contains(Declaration.RESTORED)
        && createRule().isVouched();
  }

  boolean isOlderCopy() {
    return createRule().isOlderCopy();
  }

  /** Returns whether every running node has had time to answer. */
  boolean isOverdue() {
    return loop.getMonotonicNanos() - startNanos > timeoutNanos;
  }

  /**
   * Returns the identity to use, or null if more answers are needed.
   *
   * @throws NodeRefusedException if a majority of the voters belongs to another cluster
   */
  @Nullable DiskIdentity decideIdentity() {
    if (stored.clusterId() != 0 && isOlderCopy()) {
      storeRefutation();
      // A node that has stopped since its answer cannot help to admit a new voter id.
      long minNanos = loop.getMonotonicNanos() - timeoutNanos;
      responses.keySet().removeIf(id -> requireNonNull(responseNanos.get(id)) < minNanos);
    }
    if (!isOverdue()
        && collectWitnessIds().stream()
            .anyMatch(id -> isAbsent(id) && !stoppedNodeIds.contains(id))) {
      return null;
    }
    VouchingRule rule = createRule();
    if (stored.clusterId() != 0) {
      return decideRestart(rule);
    }
    return rule.witnesses().isEmpty() ? decideFormation() : decideJoin(rule);
  }

  /**
   * Only an operator knows that a cluster is new. The first voter then forms it, once every voter
   * has said that it has none.
   */
  private @Nullable DiskIdentity decideFormation() {
    List<Integer> voterNodeIds = getVoters().voterIds();
    if (isUninitialized()
        || getVoters().version() > 0
        || stored.nodeId() != voterNodeIds.getFirst()
        || !voterNodeIds.stream().allMatch(this::isPresent)) {
      return null;
    }
    Map<Integer, Long> founders = new TreeMap<>();
    founders.put(stored.nodeId(), stored.voterId());
    responses.forEach(
        (nodeId, response) ->
            founders.put(
                nodeId, requireNonNull(response.disks().versions().get(nodeId)).voterId()));
    long clusterId = DiskIdentity.createId(loop.getRandom());
    LOG.info("Forming clusterId={} with voters {}", Long.toHexString(clusterId), voterNodeIds);
    return stored.withCluster(clusterId, founders);
  }

  private @Nullable DiskIdentity decideJoin(VouchingRule rule) {
    IdentityResponse first = rule.witnesses().values().iterator().next();
    if (!isMajority(this::isPresent)
        || rule.witnesses().values().stream()
            .anyMatch(member -> member.getClusterId() != first.getClusterId())) {
      return null;
    }
    DiskIdentity joined = stored.withCluster(first.getClusterId(), first.founders());
    if (!rule.isOlderCopy()) {
      return joined;
    }
    // Without a controller a new disk cannot register, and the previous one may only be unmounted.
    if (!getVoters().contains(stored.nodeId())
        && rule.witnesses().keySet().stream().noneMatch(rule::isFollowingLeader)) {
      return null;
    }
    DiskVersion witnessed = rule.findWitnessedVersion();
    if (mayGiveUpVote(rule)) {
      return joined.withNewDisk(witnessed, loop.getRandom());
    }
    // A new disk would refute the previous one, which may only be unmounted. So it waits as an
    // older copy.
    stored =
        joined
            .withVersion(new DiskVersion(stored.voterId(), stored.generation(), witnessed.runs()))
            .withRefutation(witnessed);
    writer.rewriteGeneration(stored);
    return null;
  }

  /** Returns whether this node is no voter, or the controller has a leader without it. */
  private boolean mayGiveUpVote(VouchingRule rule) {
    return !getVoters().contains(stored.nodeId())
        || isMajority(rule::isFollowingLeader)
        || (hasControllerNoticedStop()
            && rule.witnesses().keySet().stream().anyMatch(rule::isFollowingLeader));
  }

  private boolean hasControllerNoticedStop() {
    return loop.getMonotonicNanos() - startNanos > STOP_DETECTION_TIMEOUT_COUNT * timeoutNanos;
  }

  private @Nullable DiskIdentity decideRestart(VouchingRule rule) {
    if (isMajority(this::isInAnotherCluster)) {
      throw new NodeRefusedException(
          "the data directory of nodeId=%d belongs to clusterId=%x, but a majority of the voters %s belongs to another cluster"
              .formatted(stored.nodeId(), stored.clusterId(), getVoters().getNodeIds()));
    }
    boolean hasVouchedMajority = isVouched() && isMajorityWithSelf(rule::isVerifiedOrVouched);
    if (!hasVouchedMajority) {
      lastMinorityNanos = loop.getMonotonicNanos();
    }
    if (!isMajorityWithSelf(rule.witnesses()::containsKey)) {
      return null;
    }
    if (rule.isOlderCopy()) {
      return decideOlderCopy(rule);
    }
    // Only a running controller can tell whether restored voters know this node.
    if (isMajority(rule::isRestoredWithoutSelf) && !isMajority(rule::isFollowingLeader)) {
      return null;
    }
    // Copies from after a common power loss vouch for each other too, unless a later run would be
    // known.
    boolean mayStartWithoutSurvivor =
        !rule.mayHaveRunUnobserved()
            && loop.getMonotonicNanos() - lastMinorityNanos
                > Math.max(COLD_START_TIMEOUT_COUNT * timeoutNanos, MIN_COLD_START_DELAY.toNanos());
    // A witness may be verified by a returning holder whose answer has yet to arrive here.
    if (!isMajorityWithSelf(rule::isVerified)) {
      survivorDelayEndNanos = loop.getMonotonicNanos() + timeoutNanos;
    }
    boolean hasSurvivor = loop.getMonotonicNanos() > survivorDelayEndNanos;
    // A run that starts without a quorum would branch the history, and gain no availability.
    boolean mayRunWithoutHolders = hasVouchedMajority && (hasSurvivor || mayStartWithoutSurvivor);
    boolean hasNoHolder = rule.findPossibleHolders().isEmpty();
    boolean isConfirmed =
        hasNoHolder
            && acceptedLossNodeIds.isEmpty()
            && collectWitnessIds().stream().noneMatch(id -> isAbsent(id) && isWaived(id));
    return mayRunWithoutHolders || hasNoHolder
        ? stored.withNewRun(maxAnnouncedGeneration, isConfirmed, loop.getRandom())
        : null;
  }

  /**
   * An older copy gives up its voter id only while the other voters have a quorum, which can admit
   * the new one. Otherwise it waits, so that an operator can still choose to continue from the
   * copy.
   */
  private @Nullable DiskIdentity decideOlderCopy(VouchingRule rule) {
    DiskVersion witnessed = rule.findWitnessedVersion();
    if (mayGiveUpVote(rule)) {
      return stored.withNewDisk(witnessed, loop.getRandom());
    }
    if (!listAbsentVoters().isEmpty() || !isVoterLossAccepted()) {
      return null;
    }
    boolean hasVote =
        witnessed.voterId() == DiskIdentityV2.UNKNOWN_VOTER_ID
            ? stored.consensusIndex() > 0
            : witnessed.voterId() == stored.voterId();
    if (!hasVote) {
      return stored.withNewDisk(witnessed, loop.getRandom());
    }
    if (!rule.isInNewestMajority()) {
      return null;
    }
    LOG.warn(
        "nodeId={} votes with an older copy of its data directory, as the loss of nodes {} is accepted",
        stored.nodeId(),
        acceptedLossNodeIds);
    return stored.withAcceptedRollback(
        stored.version().selectLater(rule.findAnsweredVersion()), loop.getRandom());
  }

  /** The witness that knows the later version may be absent at the next boot. */
  private void storeRefutation() {
    DiskIdentity refuted = stored.withRefutation(createRule().findWitnessedVersion());
    if (!refuted.equals(stored)) {
      stored = refuted;
      writer.rewriteGeneration(refuted);
    }
  }

  private VouchingRule createRule() {
    Map<Integer, IdentityResponse> witnesses = new TreeMap<>(responses);
    witnesses.values().removeIf(response -> response.getClusterId() == 0);
    witnesses.keySet().removeIf(id -> isInAnotherCluster(id) || witness.isExcluded(id));
    return new VouchingRule(
        stored, getVoters(), isrPeerIds, witnesses, this::isAbsent, this::isWaived);
  }

  /**
   * A removal is final, so even an old image proves it. The peers in that image have taken over the
   * removed node's replicas, and with them its role as a possible holder.
   */
  private void replaceRemovedPeers(IdentityResponse response) {
    Set<Integer> peerIds = new TreeSet<>(isrPeerIds);
    if (peerIds.removeIf(response.removedNodeIds()::contains)) {
      response.isrPeers().forEach(voterTracker::setAddress);
      peerIds.addAll(response.isrPeers().keySet());
      isrPeerIds = peerIds;
    }
  }

  private void setIsrPeers(Map<Integer, HostPort> peers) {
    peers.forEach(voterTracker::setAddress);
    isrPeerIds = peers.keySet();
  }

  private List<Integer> listAbsentVoters() {
    return getVoters().getNodeIds().stream().filter(this::isAbsent).toList();
  }

  private boolean isPresent(int nodeId) {
    return nodeId == stored.nodeId() || responses.containsKey(nodeId);
  }

  private boolean isAbsent(int nodeId) {
    return !isPresent(nodeId) && !acceptedLossNodeIds.contains(nodeId);
  }

  private boolean isWaived(int nodeId) {
    return !declarations.contains(Declaration.RESTORED)
        && (trustsDataDirectories || declarations.listWaivedNodeIds().contains(nodeId));
  }

  private boolean isInAnotherCluster(int nodeId) {
    IdentityResponse response = responses.get(nodeId);
    return response != null
        && stored.clusterId() != 0
        && response.getClusterId() != 0
        && response.getClusterId() != stored.clusterId();
  }

  private boolean isMajorityWithSelf(IntPredicate condition) {
    return isMajority(id -> id == stored.nodeId() || condition.test(id));
  }

  private boolean isMajority(IntPredicate condition) {
    return VouchingRule.isMajority(getVoters(), condition);
  }

  private VoterSet getVoters() {
    return voterTracker.getVoters();
  }
}
