package io.onelog.kafka.group;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.GroupMember;
import io.onelog.metadata.state.VersionedCodec;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.jspecify.annotations.Nullable;

/** A member in the consumer protocol. Its group and the assignors change the fields directly. */
final class ConsumerMember {
  /** The epoch of a static member that has left and keeps its partitions for its successor. */
  static final int DEPARTED_EPOCH = -2;

  private static final VersionedCodec<Saved> CODEC = new VersionedCodec<>(Saved.class, 1, 2);

  final String id;
  final @Nullable String instanceId;
  final String clientId;
  final String clientHost;

  /** The partitions that the member may consume. */
  final NavigableSet<ShardId> assigned = new TreeSet<>();

  /** The partitions that it has been told to give up, and that nobody else may get yet. */
  final NavigableSet<ShardId> revoking = new TreeSet<>();

  /** The partitions that it should have in the group's epoch. */
  final NavigableSet<ShardId> target = new TreeSet<>();

  /** Its epoch when it got each partition. */
  private final Map<ShardId, Integer> assignmentEpochs = new TreeMap<>();

  int epoch;
  int previousEpoch;
  int rebalanceTimeoutMs;
  TopicSubscription subscription = TopicSubscription.EMPTY;
  @Nullable String assignorName;
  @Nullable String rackId;
  @Nullable String userName;

  /** The resolved subscription: shard counts by stream id. It is not saved. */
  SortedMap<Integer, Integer> streams = new TreeMap<>();

  final MemberSession session;
  long revocationDeadlineNanos;

  /** The responses to this member that wait for a save. */
  int pendingResponseCount;

  /** False while the member may have missed {@link #assigned}. It is not saved. */
  boolean isAssignmentSent;

  /**
   * What {@link GroupMember#subscription} holds for such a member.
   *
   * @param assignmentEpochs of {@code assigned}, then of {@code revoking}. A missing one is {@code
   *     epoch}.
   */
  record Saved(
      int epoch,
      int previousEpoch,
      TopicSubscription subscription,
      @Nullable String assignorName,
      @Nullable String rackId,
      List<ShardId> assigned,
      List<ShardId> revoking,
      List<ShardId> target,
      @AddedIn(formatVersion = 2) List<Integer> assignmentEpochs) {}

  ConsumerMember(
      String id,
      @Nullable String instanceId,
      String clientId,
      String clientHost,
      MemberSession session) {
    this.session = session;
    this.id = id;
    this.instanceId = instanceId;
    this.clientId = clientId;
    this.clientHost = clientHost;
  }

  static ConsumerMember fromSaved(GroupMember saved, EventLoop loop) {
    ConsumerMember member =
        new ConsumerMember(
            saved.memberId(),
            saved.instanceId(),
            saved.clientId(),
            saved.clientHost(),
            new MemberSession(loop, saved.sessionDeadlineMs()));
    Saved state = CODEC.decode(saved.subscription());
    member.rebalanceTimeoutMs = saved.rebalanceTimeoutMs();
    member.userName = saved.userName();
    member.epoch = state.epoch();
    member.previousEpoch = state.previousEpoch();
    member.subscription = state.subscription();
    member.assignorName = state.assignorName();
    member.rackId = state.rackId();
    member.assigned.addAll(state.assigned());
    member.revoking.addAll(state.revoking());
    member.target.addAll(state.target());
    Iterator<Integer> epochs = state.assignmentEpochs().iterator();
    member
        .streamOwnedPartitions()
        .forEachOrdered(
            shardId ->
                member.assignmentEpochs.put(
                    shardId, epochs.hasNext() ? epochs.next() : member.epoch));
    return member;
  }

  GroupMember toSaved() {
    Saved state =
        new Saved(
            epoch,
            previousEpoch,
            subscription,
            assignorName,
            rackId,
            List.copyOf(assigned),
            List.copyOf(revoking),
            List.copyOf(target),
            streamOwnedPartitions().map(this::getAssignmentEpoch).toList());
    return new GroupMember(
        id,
        instanceId,
        clientId,
        clientHost,
        0,
        rebalanceTimeoutMs,
        CODEC.encode(state),
        new byte[0],
        List.of(),
        userName,
        session.getSavedDeadlineMs());
  }

  /** Adopts the assignor's input from {@code heartbeat}, and returns whether it changed. */
  boolean applySubscription(ConsumerGroupHeartbeatRequestData heartbeat) {
    TopicSubscription oldSubscription = subscription;
    String oldAssignorName = assignorName;
    subscription = subscription.applyHeartbeat(heartbeat);
    assignorName = heartbeat.serverAssignor() == null ? assignorName : heartbeat.serverAssignor();
    return !subscription.equals(oldSubscription) || !Objects.equals(assignorName, oldAssignorName);
  }

  /** Adopts the other saved fields that {@code heartbeat} sets, and returns whether one changed. */
  boolean applySettings(ConsumerGroupHeartbeatRequestData heartbeat) {
    String oldRackId = rackId;
    int oldTimeoutMs = rebalanceTimeoutMs;
    rackId = heartbeat.rackId() == null ? rackId : heartbeat.rackId();
    rebalanceTimeoutMs =
        heartbeat.rebalanceTimeoutMs() < 0 ? rebalanceTimeoutMs : heartbeat.rebalanceTimeoutMs();
    return !Objects.equals(rackId, oldRackId) || rebalanceTimeoutMs != oldTimeoutMs;
  }

  /** The previous epoch is accepted from a member that may have missed the last response. */
  boolean acceptsEpoch(int sentEpoch, @Nullable Set<ShardId> owned) {
    return sentEpoch == epoch
        || (sentEpoch == previousEpoch
            && sentEpoch < epoch
            && owned != null
            && assigned.containsAll(owned));
  }

  /** Adds {@code unownedShardIds} in the current epoch, and returns whether there were any. */
  boolean assignPartitions(Set<ShardId> unownedShardIds) {
    assignmentEpochs.keySet().removeIf(shardId -> !ownsPartition(shardId));
    unownedShardIds.forEach(shardId -> assignmentEpochs.put(shardId, epoch));
    return assigned.addAll(unownedShardIds);
  }

  private boolean ownsPartition(ShardId shardId) {
    return assigned.contains(shardId) || revoking.contains(shardId);
  }

  /** Returns whether it got {@code shardId} in {@code sentEpoch} or earlier, and has kept it. */
  boolean ownsPartitionSince(ShardId shardId, int sentEpoch) {
    return ownsPartition(shardId) && getAssignmentEpoch(shardId) <= sentEpoch;
  }

  private int getAssignmentEpoch(ShardId shardId) {
    return assignmentEpochs.getOrDefault(shardId, epoch);
  }

  private Stream<ShardId> streamOwnedPartitions() {
    return Stream.concat(assigned.stream(), revoking.stream());
  }

  boolean isReconciled(int groupEpoch) {
    return epoch == groupEpoch && revoking.isEmpty() && assigned.equals(target);
  }

  boolean isExpired(long nowNanos) {
    return session.isExpired() || (!revoking.isEmpty() && nowNanos > revocationDeadlineNanos);
  }

  void restartRevocationTimeout(long nowNanos) {
    revocationDeadlineNanos = nowNanos + Duration.ofMillis(rebalanceTimeoutMs).toNanos();
  }
}
