package io.onelog.kafka.group;

import io.onelog.core.Environment;
import io.onelog.kafka.cluster.Broker;
import io.onelog.kafka.cluster.ClusterView;
import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaRequest;
import io.onelog.kafka.transaction.CoordinatorLocator;
import io.onelog.metadata.GroupInfo;
import io.onelog.metadata.NodeInfo;
import io.onelog.metadata.ShardInfo;
import io.onelog.transaction.client.TransactionClient;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Holds the groups that this node coordinates.
 *
 * <p>A group belongs to the live broker with the greatest hash of (group id, node id), so a node
 * that fails or returns moves only its own groups. Two nodes may briefly both act for a group; the
 * controller's compare-and-set lets only one of them save a generation. An isolated node acts for
 * every group, but only confirms the last saved generation. After refusing anything else it names
 * another coordinator briefly, because a client asks the node that it is already connected to and
 * would otherwise never find the majority.
 */
public final class GroupCoordinator {
  /** A longer gap between timeout checks means that this process was paused. */
  private static final Duration MAX_CHECK_GAP = Duration.ofSeconds(1);

  /** librdkafka repeats FindCoordinator at once, and follows the last answer. */
  private static final Duration REDIRECT_DURATION = Duration.ofMillis(500);

  private static final Set<Errors> EXPELLING_ERRORS =
      EnumSet.of(
          Errors.UNKNOWN_MEMBER_ID,
          Errors.ILLEGAL_GENERATION,
          Errors.FENCED_MEMBER_EPOCH,
          Errors.STALE_MEMBER_EPOCH,
          Errors.FENCED_INSTANCE_ID);

  private final Environment environment;
  private final GroupConfig config;
  private final ClusterView cluster;
  private final MemberBudget budget;
  private final StreamAccess access;
  private final Map<String, CoordinatedGroup> groupsById = new LinkedHashMap<>();
  private final Map<String, Redirect> redirectsByGroupId = new HashMap<>();
  private final DeferredRedirects deferredRedirects = new DeferredRedirects();

  private List<Broker> candidates = List.of();
  private boolean isolated;
  private long lastCheckNanos;

  /** {@code endNanos} is the greatest value until the first FindCoordinator after the refusal. */
  private record Redirect(int nodeId, long endNanos) {}

  /** Creates a coordinator whose owner calls {@link #checkTimeouts} several times a second. */
  public GroupCoordinator(Environment environment, GroupConfig config, ClusterView cluster) {
    this.environment = environment;
    this.config = config;
    this.cluster = cluster;
    this.access = new StreamAccess(cluster.getClient());
    this.budget = new MemberBudget(config.maxUnsavedBytes(), config.maxGroups());
    environment.metrics().gauge("onelog.kafka.groups", groupsById, Map::size);
    cluster.getClient().addListener(_ -> updateOwnership());
    updateOwnership();
  }

  /** Registers the handlers of all group APIs. */
  public void registerApis(
      ApiRegistry registry,
      ErrorCounter errors,
      CoordinatorLocator locator,
      TransactionClient transactions) {
    new FindCoordinatorHandler(this, locator, errors).registerApis(registry);
    new MembershipHandler(this, config, errors).registerApis(registry);
    new ConsumerGroupHandler(this, config, cluster, errors, environment.loop().getRandom())
        .registerApis(registry);
    OffsetCommitHandler commits =
        new OffsetCommitHandler(this, config, cluster, errors, environment);
    commits.registerApis(registry);
    new TxnOffsetCommitHandler(this, commits, transactions, environment).registerApis(registry);
    new OffsetFetchHandler(this, cluster, errors).registerApis(registry);
    new GroupAdminHandler(this, cluster, errors).registerApis(registry);
  }

  /** Runs the groups' timeouts, unless this node may have missed heartbeats or lost the groups. */
  public void checkTimeouts() {
    long nowNanos = environment.loop().getMonotonicNanos();
    boolean wasPaused = nowNanos - lastCheckNanos > MAX_CHECK_GAP.toNanos();
    lastCheckNanos = nowNanos;
    updateOwnership();
    for (GroupInfo saved : cluster.getClient().getGroups().getGroups()) {
      if (saved.hasMembers() && isCoordinator(saved.groupId())) {
        loadGroup(saved.groupId());
      }
    }
    unloadGroups((_, group) -> group.isStale() || group.isUnused());
    budget.recountBytes(groupsById);
    if (wasPaused || !cluster.getClient().isControllerReachable()) {

      groupsById.values().forEach(CoordinatedGroup::extendSessions);
    } else {
      groupsById.values().forEach(CoordinatedGroup::checkTimeouts);
    }
  }

  /** Returns the answer to FindCoordinator. */
  @Nullable Broker advertiseCoordinator(KafkaRequest request, String groupId) {
    Broker broker = findRedirectedCoordinator(groupId);
    return broker == null ? null : cluster.translateBroker(request, broker, groupId.hashCode());
  }

  /** Returns the node that coordinates the group, or {@link ShardInfo#NO_NODE}. */
  public int findCoordinatorId(String groupId) {
    Broker broker = findCoordinator(groupId);
    return broker == null ? ShardInfo.NO_NODE : broker.id();
  }

  private @Nullable Broker findRedirectedCoordinator(String groupId) {
    long nowNanos = environment.loop().getMonotonicNanos();
    Redirect redirect = redirectsByGroupId.remove(groupId);
    if (redirect == null || nowNanos >= redirect.endNanos()) {
      return findCoordinator(groupId);
    }
    long endNanos = Math.min(redirect.endNanos(), nowNanos + REDIRECT_DURATION.toNanos());
    redirectsByGroupId.put(groupId, new Redirect(redirect.nodeId(), endNanos));
    return cluster.findBroker(redirect.nodeId());
  }

  /** Notes that a request for the group was refused for lack of the controller. */
  void recordRefusal(String groupId) {
    if (isolated && isValidGroupId(groupId)) {
      if (redirectsByGroupId.size() >= config.maxGroups()) {
        redirectsByGroupId.clear();
      }
      redirectsByGroupId.put(groupId, new Redirect(cluster.pickOtherBrokerId(), Long.MAX_VALUE));
    }
  }

  private @Nullable Broker findCoordinator(String groupId) {
    Broker best = null;
    int bestScore = 0;
    for (Broker broker : candidates) {
      int score = Hashing.hash(((long) groupId.hashCode() << Integer.SIZE) | broker.id());
      if (best == null || score > bestScore) {
        best = broker;
        bestScore = score;
      }
    }
    return best;
  }

  static boolean isValidGroupId(String groupId) {
    return !groupId.isEmpty() && groupId.length() <= GroupInfo.MAX_ID_LENGTH;
  }

  boolean isCoordinator(String groupId) {
    return findCoordinatorId(groupId) == cluster.getNodeId();
  }

  boolean isIsolated() {
    return isolated;
  }

  /** Checks that this node may answer a request that changes nothing. */
  private Errors checkReadable(String groupId) {
    return checkCoordinator(groupId, cluster.isRegistered());
  }

  /** Checks that this node coordinates the group, and refuses unless {@code isMetadataCurrent}. */
  Errors checkCoordinator(String groupId, boolean isMetadataCurrent) {
    if (!isMetadataCurrent) {
      recordRefusal(groupId);
      return Errors.COORDINATOR_NOT_AVAILABLE;
    }
    return isCoordinator(groupId) ? Errors.NONE : Errors.NOT_COORDINATOR;
  }

  /** Checks that this node may answer a heartbeat, which an unregistered boot may do too. */
  Errors checkHeartbeat(String groupId, String memberId) {
    // Only consumers commit. Other members, such as Connect workers, would never find a majority.
    if (isolated
        && !getSavedGroup(groupId).membership().protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)
        && isSavedMember(groupId, memberId)) {
      deferredRedirects.requestRedirect(groupId, memberId);
    }
    if (isolated && deferredRedirects.pollRedirect(groupId, memberId)) {
      return Errors.COORDINATOR_NOT_AVAILABLE;
    }
    return isolated ? Errors.NONE : checkReadable(groupId);
  }

  /**
   * Like {@link #checkWritable}, but keeps a member on an isolated node. See {@link
   * DeferredRedirects}.
   */
  Errors checkCommit(OffsetCommitRequestData body) {
    if (isolated
        && body.generationIdOrMemberEpoch() >= 0
        && loadGroup(body.groupId()).checkCommit(body) == Errors.NONE) {
      deferredRedirects.requestRedirect(body.groupId(), body.memberId());
      return Errors.COORDINATOR_LOAD_IN_PROGRESS;
    }
    return checkWritable(body.groupId());
  }

  /** Checks that this node may change the group. */
  Errors checkWritable(String groupId) {
    if (isolated) {
      recordRefusal(groupId);
      return Errors.COORDINATOR_NOT_AVAILABLE;
    }
    return checkReadable(groupId);
  }

  /**
   * Passes {@code error} to {@code callback}. One that expels a member first waits until the group
   * that gave it proves to be the saved one, and is otherwise replaced by a retriable error.
   */
  void confirmError(String groupId, Errors error, Consumer<Errors> callback) {
    if (!EXPELLING_ERRORS.contains(error)) {
      callback.accept(error);
      return;
    }
    CoordinatedGroup group = groupsById.get(groupId);
    if (group == null || !cluster.getClient().isControllerReachable()) {
      callback.accept(Errors.COORDINATOR_NOT_AVAILABLE);
      return;
    }
    cluster.synchronizeMetadata(
        isCurrent ->
            group.awaitSaves(
                _ ->
                    callback.accept(
                        isCurrent && !group.isStale() ? error : Errors.COORDINATOR_NOT_AVAILABLE)));
  }

  /**
   * Makes a saved member retry its JoinGroup or SyncGroup at a memory bound, which the group's new
   * members or other groups may have reached.
   */
  Errors maskMembershipError(String groupId, String memberId, Errors error) {
    return error == Errors.GROUP_MAX_SIZE_REACHED && isSavedMember(groupId, memberId)
        ? Errors.COORDINATOR_NOT_AVAILABLE
        : error;
  }

  private boolean isSavedMember(String groupId, String memberId) {
    return getSavedGroup(groupId).membership().members().stream()
        .anyMatch(member -> member.memberId().equals(memberId));
  }

  /** The controller limits the saved groups, so new ones cannot exclude them. */
  boolean hasCapacityFor(String groupId, @Nullable String userName) {
    return groupsById.containsKey(groupId)
        || budget.hasRoomForGroup(groupsById.size(), userName)
        || hasGroup(groupId);
  }

  /** Returns whether the members of the group may grow by {@code addedBytes}. */
  boolean tryReserveBytes(String groupId, @Nullable String userName, long addedBytes) {
    return budget.tryReserveBytes(
        groupId,
        loadGroup(groupId),
        cluster.getClient().getGroups().getGroup(groupId),
        userName,
        addedBytes);
  }

  /** Returns the group, which is empty if it does not exist. This node must be its coordinator. */
  CoordinatedGroup loadGroup(String groupId) {
    CoordinatedGroup group = groupsById.get(groupId);
    if (group != null && !group.isStale()) {
      return group;
    }
    if (group != null) {
      group.failRequests(Errors.NOT_COORDINATOR);
    }
    return createGroup(groupId, ConsumerGroup.isConsumerGroup(getSavedGroup(groupId).membership()));
  }

  /** Returns the group as {@code type}, or null while it has members of the other protocol. */
  <T extends CoordinatedGroup> @Nullable T loadGroup(String groupId, Class<T> type) {
    CoordinatedGroup group = loadGroup(groupId);
    if (!type.isInstance(group) && group.getState() == GroupState.EMPTY && !group.isSaving()) {
      group = createGroup(groupId, type == ConsumerGroup.class);
    }
    return type.isInstance(group) ? type.cast(group) : null;
  }

  /**
   * Returns {@code finalError} for a join in the other protocol, unless the last member is leaving.
   */
  Errors selectProtocolError(String groupId, Errors finalError) {
    return loadGroup(groupId).getState() == GroupState.EMPTY
        ? Errors.COORDINATOR_LOAD_IN_PROGRESS
        : finalError;
  }

  private CoordinatedGroup createGroup(String groupId, boolean isConsumerGroup) {
    GroupInfo saved = getSavedGroup(groupId);
    CoordinatedGroup group =
        isConsumerGroup
            ? new ConsumerGroup(environment, config, cluster.getClient(), access, saved)
            : new ClassicGroup(environment, config, cluster.getClient(), access, saved);
    groupsById.put(groupId, group);
    return group;
  }

  GroupInfo getSavedGroup(String groupId) {
    GroupInfo saved = cluster.getClient().getGroups().getGroup(groupId);
    return saved == null
        ? GroupInfo.createWithMembership(groupId, cluster.getClient().getLastMembership(groupId))
        : saved;
  }

  /** Returns the group, or null if it does not exist. This node must be its coordinator. */
  @Nullable CoordinatedGroup findGroup(String groupId) {
    return hasGroup(groupId) ? loadGroup(groupId) : null;
  }

  /** Returns whether the group is saved or is forming its first generation here. */
  boolean hasGroup(String groupId) {
    CoordinatedGroup group = groupsById.get(groupId);
    return cluster.getClient().getGroups().getGroup(groupId) != null
        || (group != null && group.getState() != GroupState.EMPTY);
  }

  /** Returns the ids of the existing groups that this node coordinates, in ascending order. */
  List<String> listGroupIds() {
    Set<String> groupIds = new TreeSet<>(groupsById.keySet());
    cluster.getClient().getGroups().getGroups().forEach(saved -> groupIds.add(saved.groupId()));
    return groupIds.stream().filter(id -> isCoordinator(id) && hasGroup(id)).toList();
  }

  private void updateOwnership() {
    boolean wasIsolated = isolated;
    isolated = cluster.isIsolated();
    List<Broker> previous = candidates;
    candidates =
        cluster.getBrokers().stream()
            .filter(broker -> !isolated || broker.id() == cluster.getNodeId())
            .toList();
    if (isolated != wasIsolated || !candidates.equals(previous)) {

      redirectsByGroupId.clear();
      deferredRedirects.clear();
      unloadGroups((groupId, _) -> isolated != wasIsolated || !isCoordinator(groupId));
      if (previous.stream()
          .anyMatch(broker -> !candidates.contains(broker) && hasSitePorts(broker.id()))) {
        // Any member may have reached this node through the lost one, and must now find another.
        groupsById.values().forEach(CoordinatedGroup::extendSessions);
      }
    }
  }

  private boolean hasSitePorts(int nodeId) {
    NodeInfo node = cluster.getMetadata().getNode(nodeId);
    return node != null && !node.descriptor().kafkaSitePorts().isEmpty();
  }

  private void unloadGroups(BiPredicate<String, CoordinatedGroup> condition) {
    Iterator<Map.Entry<String, CoordinatedGroup>> entries = groupsById.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<String, CoordinatedGroup> entry = entries.next();
      if (condition.test(entry.getKey(), entry.getValue())) {
        entry.getValue().failRequests(Errors.NOT_COORDINATOR);
        entries.remove();
      }
    }
  }
}
