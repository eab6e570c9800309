package io.onelog.simulation.client.kafka;

import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A member of a group in the consumer protocol (KIP-848), which leaves and joins again. It checks
 * that no partition ever belongs to two members, and that all have one in the end. Its heartbeats
 * go to a freshly looked up coordinator, so they also reach nodes that are deposed or isolated.
 */
public final class ConsumerProtocolMember implements Client {
  private static final String GROUP_ID = "consumer-protocol";
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MAX_HEARTBEAT_INTERVAL = Duration.ofMillis(800);

  /** Less than a member's session timeout plus the retention of an empty group. */
  private static final Duration MIN_EXPIRY_DELAY = Duration.ofSeconds(5);

  private final ClientContext context;
  private final List<ConsumerProtocolMember> group;
  private final Brokers brokers;
  private final Map<Uuid, List<Integer>> owned = new TreeMap<>();
  private int epoch;
  private int incarnation;
  private @Nullable Overlap suspectedOverlap;
  private long joinResponseNanos;

  /** When the heartbeat was sent whose response had the current epoch first. */
  private long epochRequestNanos;

  /**
   * Members that had a partition of this one, and whose epochs are not comparable, because the
   * group may have expired and restarted them. One of each pair must be fenced.
   */
  private final Set<ConsumerProtocolMember> conflictingMembers = new HashSet<>();

  /**
   * A member in {@code groupEpoch} had a partition of this one. That is correct only if this one
   * had been expelled without knowing it, in which case it never reaches that epoch.
   */
  private record Overlap(int groupEpoch, String description) {}

  /** Adds this member to {@code group}, which all members share. */
  public ConsumerProtocolMember(ClientContext context, List<ConsumerProtocolMember> group) {
    this.context = context;
    this.group = group;
    this.brokers = new Brokers(context, REQUEST_TIMEOUT);
    group.add(this);
    scheduleHeartbeat();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  /** Starts to leave, now and then. */
  @Override
  public void generateLoad() {
    if (epoch > 0 && conflictingMembers.isEmpty() && Draws.drawChance(context.getRandom(), 20)) {
      owned.clear();
      epoch = -1;
    }
  }

  @Override
  public void injectFault() {
    brokers.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    if (!conflictingMembers.isEmpty()) {
      return "shared a partition with another member, and neither was fenced";
    }
    int ownedCount =
        group.stream().flatMap(member -> member.owned.values().stream()).mapToInt(List::size).sum();
    return ownedCount == context.shape().getPartitions().size()
        ? null
        : "is in a group that owns partitionCount=" + ownedCount;
  }

  private void scheduleHeartbeat() {
    context.scheduleWithin(
        MAX_HEARTBEAT_INTERVAL,
        () ->
            brokers.sendRequest(
                brokers.drawBroker(),
                new FindCoordinatorRequestData().setKey(GROUP_ID),
                3,
                FindCoordinatorResponseData.class,
                this::sendHeartbeat,
                this::scheduleHeartbeat));
  }

  private void sendHeartbeat(FindCoordinatorResponseData coordinator) {
    if (coordinator.errorCode() != Errors.NONE.code()) {
      scheduleHeartbeat();
      return;
    }
    ConsumerGroupHeartbeatRequestData request =
        new ConsumerGroupHeartbeatRequestData()
            .setGroupId(GROUP_ID)
            .setMemberId(context.name() + "-" + incarnation)
            .setMemberEpoch(epoch)
            .setRebalanceTimeoutMs(Integer.MAX_VALUE)
            .setSubscribedTopicNames(
                context.shape().getPartitions().stream()
                    .map(TopicPartition::topic)
                    .distinct()
                    .toList())
            .setTopicPartitions(new ArrayList<>());
    owned.forEach(
        (topicId, partitions) ->
            request
                .topicPartitions()
                .add(
                    new ConsumerGroupHeartbeatRequestData.TopicPartitions()
                        .setTopicId(topicId)
                        .setPartitions(partitions)));
    long requestNanos = context.getNowNanos();
    brokers.sendRequest(
        coordinator.nodeId(),
        request,
        1,
        ConsumerGroupHeartbeatResponseData.class,
        response -> {
          if (request.memberEpoch() == epoch) {
            onResponse(response, requestNanos);
          }
          scheduleHeartbeat();
        },
        this::scheduleHeartbeat);
  }

  private void onResponse(ConsumerGroupHeartbeatResponseData response, long requestNanos) {
    Errors error = Errors.forCode(response.errorCode());
    if (epoch < 0 && error == Errors.NONE) {
      incarnation++;
      epoch = 0;
      suspectedOverlap = null;
    } else if (error == Errors.UNKNOWN_MEMBER_ID || error == Errors.FENCED_MEMBER_EPOCH) {
      owned.clear();
      epoch = 0;
      suspectedOverlap = null;
      conflictingMembers.forEach(other -> other.conflictingMembers.remove(this));
      conflictingMembers.clear();
    } else if (error != Errors.NONE) {
      brokers.requireRetriable(error, GROUP_ID);
    } else {
      if (epoch == 0) {
        joinResponseNanos = context.getNowNanos();
      }
      if (epoch != response.memberEpoch()) {
        epochRequestNanos = requestNanos;
      }
      epoch = response.memberEpoch();
      if (suspectedOverlap != null && epoch >= suspectedOverlap.groupEpoch()) {
        context.reportInvalidResponse(suspectedOverlap.description());
      }
      if (response.assignment() != null) {
        owned.clear();
        response
            .assignment()
            .topicPartitions()
            .forEach(topic -> takePartitions(topic.topicId(), topic.partitions()));
      }
    }
  }

  private void takePartitions(Uuid topicId, List<Integer> partitions) {
    for (ConsumerProtocolMember other : group) {
      if (!Collections.disjoint(other.owned.getOrDefault(topicId, List.of()), partitions)) {
        context.coverage().increment("kafka.consumer_protocol_overlaps");
        ConsumerProtocolMember older = epoch < other.epoch ? this : other;
        ConsumerProtocolMember newer = epoch < other.epoch ? other : this;
        if (older.joinResponseNanos - newer.epochRequestNanos > MIN_EXPIRY_DELAY.toNanos()) {
          older.conflictingMembers.add(newer);
          newer.conflictingMembers.add(older);
        } else if (older.suspectedOverlap == null) {
          older.suspectedOverlap =
              new Overlap(
                  Math.max(epoch, other.epoch),
                  "%s got partitions=%s while %s owned %s"
                      .formatted(
                          context.name(),
                          partitions,
                          other.context.name(),
                          other.owned.get(topicId)));
        }
      }
    }
    owned.put(topicId, partitions);
    context.coverage().increment("kafka.consumer_protocol_assignments");
  }
}
