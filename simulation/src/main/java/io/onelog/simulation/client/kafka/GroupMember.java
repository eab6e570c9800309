package io.onelog.simulation.client.kafka;

import static java.util.Objects.requireNonNull;

import io.onelog.metadata.ShardInfo;
import io.onelog.simulation.client.Client;
import io.onelog.simulation.client.ClientContext;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** A consumer of both streams in a group. It has one coordinator request at a time. */
public final class GroupMember implements Client {
  private static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration COORDINATOR_TIMEOUT = Duration.ofSeconds(4);
  private static final int FIND_COORDINATOR_VERSION = 3;
  private static final int JOIN_VERSION = 9;
  private static final int SYNC_VERSION = 5;
  private static final int HEARTBEAT_VERSION = 4;
  private static final int OFFSET_FETCH_VERSION = 7;
  private static final int OFFSET_COMMIT_VERSION = 9;
  private static final int CONSUMER_HEARTBEAT_VERSION = 1;

  /** The group protocol. All members of a group use the same one. */
  public enum Protocol {
    CLASSIC,
    CONSUMER
  }

  private enum State {
    JOINING,
    FETCHING_OFFSETS,
    CONSUMING
  }

  private final ClientContext context;
  private final Protocol protocol;
  private final GroupRequests requests;
  private final Brokers dataBrokers;
  private final Brokers coordinators;
  private final Fetcher fetcher;
  private final Map<TopicPartition, Long> committedOffsets = new HashMap<>();
  private State state = State.JOINING;
  private int coordinatorId = ShardInfo.NO_NODE;
  private String memberId = "";
  private int generation;

  /** The generation or epoch in which it got {@link #assignment}. Its commits name this one. */
  private int assignmentEpoch;

  private List<TopicPartition> assignment = List.of();
  private boolean isRestartRequested;
  private long confirmedNanos;

  /**
   * Retention may overtake a member that was expelled and does not know it yet. So an offset that
   * is out of range, and that the group has passed, is a violation only if a later commit proves
   * the membership.
   */
  private @Nullable Event suspectedReset;

  public GroupMember(
      ClientContext context, String groupId, Protocol protocol, Duration requestTimeout) {
    this.protocol = protocol;
    this.context = context;
    this.requests = new GroupRequests(groupId);
    this.dataBrokers = new Brokers(context, requestTimeout);
    this.coordinators = new Brokers(context, COORDINATOR_TIMEOUT);
    this.fetcher = new Fetcher(context, dataBrokers, this::onOutOfRange);
    sendNextRequest();
  }

  @Override
  public ClientContext getContext() {
    return context;
  }

  public String getGroupId() {
    return requests.groupId();
  }

  public List<TopicPartition> getAssignment() {
    return assignment;
  }

  /** Refreshes the metadata, as the Java client does periodically. */
  @Override
  public void generateLoad() {
    if (Draws.drawChance(context.getRandom(), 10)) {
      dataBrokers.refreshMetadata();
    }
  }

  /** Drops the connections, and sometimes restarts without leaving the group. */
  @Override
  public void injectFault() {
    isRestartRequested = context.getRandom().nextBoolean();
    dataBrokers.closeConnections();
    coordinators.closeConnections();
  }

  @Override
  public @Nullable String findPendingWork(long sinceNanos) {
    if (state != State.CONSUMING || isRestartRequested) {
      return "is in state " + state + " with coordinatorId=" + coordinatorId;
    }
    if (confirmedNanos < sinceNanos - MAX_POLL_INTERVAL.toNanos()) {
      return "has no confirmation of generation=" + generation;
    }
    return committedOffsets.size() < assignment.size() ? "has not committed every partition" : null;
  }

  private void sendNextRequest() {
    if (isRestartRequested) {
      isRestartRequested = false;
      memberId = "";
      revokeAssignment();
    }
    if (coordinatorId == ShardInfo.NO_NODE) {
      coordinators.sendRequest(
          coordinators.drawBroker(),
          new FindCoordinatorRequestData().setKey(getGroupId()),
          FIND_COORDINATOR_VERSION,
          FindCoordinatorResponseData.class,
          this::onCoordinator,
          this::clearCoordinator);
      return;
    }
    if (protocol == Protocol.CONSUMER && state != State.FETCHING_OFFSETS) {
      sendConsumerHeartbeat();
      return;
    }
    switch (state) {
      case JOINING ->
          sendRequest(
              requests.createJoin(memberId),
              JOIN_VERSION,
              JoinGroupResponseData.class,
              this::onJoined);
      case FETCHING_OFFSETS -> {
        long sentNanos = context.getNowNanos();
        sendRequest(
            requests.createOffsetFetch(assignment),
            OFFSET_FETCH_VERSION,
            OffsetFetchResponseData.class,
            response -> onOffsets(response, sentNanos));
      }
      case CONSUMING ->
          sendRequest(
              requests.createHeartbeat(memberId, generation),
              HEARTBEAT_VERSION,
              HeartbeatResponseData.class,
              this::onHeartbeat);
    }
  }

  private void sendConsumerHeartbeat() {
    if (dataBrokers.getTopicIds().isEmpty()) {
      dataBrokers.refreshMetadata();
      coordinators.scheduleRetry(this::sendNextRequest);
      return;
    }
    if (memberId.isEmpty()) {
      memberId = context.name() + "-" + context.getNowNanos();
    }
    sendRequest(
        requests.createConsumerHeartbeat(
            memberId,
            state == State.JOINING ? 0 : generation,
            assignment,
            dataBrokers.getTopicIds()),
        CONSUMER_HEARTBEAT_VERSION,
        ConsumerGroupHeartbeatResponseData.class,
        this::onConsumerHeartbeat);
  }

  /**
   * Any change of the assignment makes the member resume all partitions from their committed
   * offsets.
   */
  private void onConsumerHeartbeat(ConsumerGroupHeartbeatResponseData response) {
    if (!checkSuccess(response.errorCode())) {
      return;
    }
    generation = response.memberEpoch();
    List<TopicPartition> assigned =
        response.assignment() == null
            ? assignment
            : GroupRequests.readAssignment(response.assignment(), dataBrokers.getTopicIds());
    if (state == State.JOINING || !assigned.equals(assignment)) {
      revokeAssignment();
      adoptAssignment(assigned);
    } else {
      commitPositions();
    }
  }

  private <T extends ApiMessage> void sendRequest(
      ApiMessage request, int version, Class<T> responseType, Consumer<T> onResponse) {
    coordinators.sendRequest(
        coordinatorId, request, version, responseType, onResponse, this::clearCoordinator);
  }

  private void onCoordinator(FindCoordinatorResponseData response) {
    if (checkSuccess(response.errorCode())) {
      coordinatorId = response.nodeId();
      sendNextRequest();
    }
  }

  private void onJoined(JoinGroupResponseData response) {
    if (response.errorCode() == Errors.MEMBER_ID_REQUIRED.code()) {
      memberId = response.memberId();
      sendNextRequest();
    } else if (checkSuccess(response.errorCode())) {
      memberId = response.memberId();
      generation = response.generationId();
      context.recordEvent(new Event.GenerationJoined(memberId, generation));
      sendRequest(
          requests.createSync(response, context.shape().getPartitions()),
          SYNC_VERSION,
          SyncGroupResponseData.class,
          this::onSynced);
    }
  }

  private void onSynced(SyncGroupResponseData response) {
    if (checkSuccess(response.errorCode())) {
      adoptAssignment(GroupRequests.readAssignment(response));
    }
  }

  private void adoptAssignment(List<TopicPartition> assigned) {
    assignment = assigned;
    assignmentEpoch = generation;
    state = assignment.isEmpty() ? State.CONSUMING : State.FETCHING_OFFSETS;
    sendNextRequest();
  }

  private void onOffsets(OffsetFetchResponseData response, long sentNanos) {
    if (!checkSuccess(response.errorCode())) {
      return;
    }
    Map<TopicPartition, Long> positions = new LinkedHashMap<>();
    for (var topic : response.topics()) {
      for (var result : topic.partitions()) {
        if (result.errorCode() == Errors.UNKNOWN_TOPIC_OR_PARTITION.code()) {
          coordinators.scheduleRetry(this::sendNextRequest);
          return;
        }
        if (!checkSuccess(result.errorCode())) {
          return;
        }
        TopicPartition partition = new TopicPartition(topic.name(), result.partitionIndex());
        context.recordEvent(
            new Event.OffsetFetched(getGroupId(), partition, result.committedOffset(), sentNanos));
        positions.put(partition, Math.max(Fetcher.LOG_START, result.committedOffset()));
      }
    }
    state = State.CONSUMING;
    fetcher.assignPartitions(positions);
    sendNextRequest();
  }

  private void onHeartbeat(HeartbeatResponseData response) {
    if (checkSuccess(response.errorCode())) {
      commitPositions();
    }
  }

  /** Runs after a successful heartbeat. */
  private void commitPositions() {
    confirmedNanos = context.getNowNanos();
    Map<TopicPartition, Long> positions = fetcher.getPositions();
    if (positions.equals(committedOffsets) && suspectedReset == null) {
      context.scheduleWithin(MAX_POLL_INTERVAL, this::sendNextRequest);
    } else {
      long sentNanos = context.getNowNanos();
      Event reset = suspectedReset;
      context.recordEvent(new Event.CommitSent(getGroupId(), positions));
      sendRequest(
          requests.createCommit(memberId, assignmentEpoch, positions),
          OFFSET_COMMIT_VERSION,
          OffsetCommitResponseData.class,
          result -> onCommitted(result, positions, sentNanos, reset));
    }
  }

  private void onCommitted(
      OffsetCommitResponseData response,
      Map<TopicPartition, Long> offsets,
      long sentNanos,
      @Nullable Event reset) {
    for (var topic : response.topics()) {
      for (var result : topic.partitions()) {
        if (!checkSuccess(result.errorCode())) {
          return;
        }
        TopicPartition partition = new TopicPartition(topic.name(), result.partitionIndex());
        long offset = requireNonNull(offsets.get(partition));
        committedOffsets.put(partition, offset);
        context.recordEvent(
            new Event.CommitAcknowledged(getGroupId(), partition, offset, sentNanos));
      }
    }
    if (reset != null) {
      context.recordEvent(reset);
    }
    context.scheduleWithin(MAX_POLL_INTERVAL, this::sendNextRequest);
  }

  /** Returns whether {@code errorCode} means success, and otherwise schedules the recovery. */
  private boolean checkSuccess(short errorCode) {
    Errors error = Errors.forCode(errorCode);
    if (error == Errors.ILLEGAL_GENERATION) {
      context.recordEvent(new Event.GenerationRefused(memberId, generation));
    } else if (error == Errors.STALE_MEMBER_EPOCH) {
      context.recordEvent(new Event.AssignmentEpochRefused(memberId, assignmentEpoch));
    }
    switch (error) {
      case NONE -> {
        return true;
      }
      // The Java client keeps its coordinator after these errors.
      case STALE_MEMBER_EPOCH, COORDINATOR_LOAD_IN_PROGRESS ->
          coordinators.scheduleRetry(this::sendNextRequest);
      case REBALANCE_IN_PROGRESS, ILLEGAL_GENERATION, UNKNOWN_MEMBER_ID, FENCED_MEMBER_EPOCH -> {
        context.recordEvent(new Event.RebalanceStarted(context.name(), error));
        memberId = error == Errors.UNKNOWN_MEMBER_ID ? "" : memberId;
        revokeAssignment();
        coordinators.scheduleRetry(this::sendNextRequest);
      }
      default -> {
        coordinators.requireRetriable(error, "a group request in state " + state);
        clearCoordinator();
      }
    }
    return false;
  }

  private void onOutOfRange(Event.ConsumerReset reset) {
    context.coverage().increment("kafka.member_out_of_range");
    context.recordEvent(new Event.MemberReset(getGroupId(), reset));
    suspectedReset = reset;
  }

  private void revokeAssignment() {
    state = State.JOINING;
    assignment = List.of();
    committedOffsets.clear();
    suspectedReset = null;
    fetcher.assignPartitions(Map.of());
  }

  private void clearCoordinator() {
    coordinatorId = ShardInfo.NO_NODE;
    coordinators.scheduleRetry(this::sendNextRequest);
  }
}
