package io.onelog.kafka.group;

import io.onelog.kafka.protocol.ApiRegistry;
import io.onelog.kafka.protocol.ErrorCounter;
import io.onelog.kafka.protocol.KafkaCloseReason;
import io.onelog.kafka.protocol.KafkaRequest;
import java.util.function.Consumer;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves JoinGroup, SyncGroup, Heartbeat and LeaveGroup. */
final class MembershipHandler {
  private static final int FIRST_VERSION_WITH_MEMBER_LIST = 3;

  private final GroupCoordinator coordinator;
  private final GroupConfig config;

  private final ErrorCounter errors;

  MembershipHandler(GroupCoordinator coordinator, GroupConfig config, ErrorCounter errors) {

    this.coordinator = coordinator;
    this.config = config;
    this.errors = errors;
  }

  void registerApis(ApiRegistry registry) {
    registry.register(JoinGroupRequestData.class, 9, ApiKeys.JOIN_GROUP, this::handleJoin);
    registry.register(SyncGroupRequestData.class, 5, ApiKeys.SYNC_GROUP, this::handleSync);
    registry.register(HeartbeatRequestData.class, 4, ApiKeys.HEARTBEAT, this::handleHeartbeat);
    registry.register(LeaveGroupRequestData.class, 5, ApiKeys.LEAVE_GROUP, this::handleLeave);
  }

  private void handleJoin(KafkaRequest request, JoinGroupRequestData body) {
    JoinAttempt attempt =
        new JoinAttempt(
            body,
            request.getVersion(),
            request.getClientId(),
            request.getClientHost(),
            request.getUserName(),
            response ->
                resolveErrorCode(
                    body.groupId(),
                    body.memberId(),
                    response.errorCode(),
                    errorCode -> request.respond(response.setErrorCode(errorCode))));
    Errors error = checkJoin(body, attempt.userName());
    ClassicGroup group =
        error == Errors.NONE ? coordinator.loadGroup(body.groupId(), ClassicGroup.class) : null;
    if (group == null) {
      attempt.refuse(
          error == Errors.NONE
              ? coordinator.selectProtocolError(body.groupId(), Errors.INCONSISTENT_GROUP_PROTOCOL)
              : error);
    } else if (coordinator.tryReserveBytes(
        body.groupId(), attempt.userName(), group.measureGrowthBytes(attempt))) {
      group.join(attempt);
    } else {
      attempt.refuse(Errors.GROUP_MAX_SIZE_REACHED);
    }
  }

  private Errors checkJoin(JoinGroupRequestData body, @Nullable String userName) {
    if (!GroupCoordinator.isValidGroupId(body.groupId())) {
      return Errors.INVALID_GROUP_ID;
    }
    if (body.sessionTimeoutMs() < config.minSessionTimeout().toMillis()
        || body.sessionTimeoutMs() > config.maxSessionTimeout().toMillis()) {
      return Errors.INVALID_SESSION_TIMEOUT;
    }
    long subscriptionBytes =
        body.protocols().stream()
            .mapToLong(protocol -> (long) protocol.name().length() + protocol.metadata().length)
            .sum();
    if (subscriptionBytes > config.maxSubscriptionBytes()) {
      return Errors.MESSAGE_TOO_LARGE;
    }
    Errors error = coordinator.checkWritable(body.groupId());
    if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
      // Sarama looks for another coordinator only after this error.
      return Errors.NOT_COORDINATOR;
    }
    return error == Errors.NONE && !coordinator.hasCapacityFor(body.groupId(), userName)
        ? Errors.GROUP_MAX_SIZE_REACHED
        : error;
  }

  private void handleSync(KafkaRequest request, SyncGroupRequestData body) {
    Consumer<SyncGroupResponseData> callback =
        response ->
            resolveErrorCode(
                body.groupId(),
                body.memberId(),
                response.errorCode(),
                errorCode -> request.respond(response.setErrorCode(errorCode)));
    Errors error = coordinator.checkWritable(body.groupId());
    if (error == Errors.NONE
        && coordinator.loadGroup(body.groupId()) instanceof ClassicGroup group) {
      group.sync(body, callback);
    } else {
      error = error == Errors.NONE ? Errors.UNKNOWN_MEMBER_ID : error;
      callback.accept(new SyncGroupResponseData().setErrorCode(error.code()));
    }
  }

  /** Finds and counts the code that a member gets for the group's {@code errorCode}. */
  private void resolveErrorCode(
      String groupId, String memberId, short errorCode, Consumer<Short> callback) {
    coordinator.confirmError(
        groupId,
        coordinator.maskMembershipError(groupId, memberId, Errors.forCode(errorCode)),
        error -> callback.accept(errors.recordError(error)));
  }

  private void handleHeartbeat(KafkaRequest request, HeartbeatRequestData body) {

    Errors error = coordinator.checkHeartbeat(body.groupId(), body.memberId());
    if (error == Errors.NONE) {
      if (coordinator.loadGroup(body.groupId()) instanceof ClassicGroup group) {
        error = group.heartbeat(body);
        if (error == Errors.NONE && group.pollDisconnect(body.memberId())) {
          request.closeConnection(
              KafkaCloseReason.STALE_GROUP_LEADER,
              "the assignment of groupId=" + body.groupId() + " lacks the children of a split");
          return;
        }
      } else {
        error = Errors.UNKNOWN_MEMBER_ID;
      }
    }
    coordinator.confirmError(
        body.groupId(), error, confirmed -> answerHeartbeat(request, body, confirmed));
  }

  private void answerHeartbeat(KafkaRequest request, HeartbeatRequestData body, Errors groupError) {
    Errors error = groupError;
    if (error == Errors.REBALANCE_IN_PROGRESS && coordinator.isIsolated()) {
      // No rebalance can complete here, so the member goes on reading its saved assignment.
      error = Errors.NONE;
    } else if (error == Errors.COORDINATOR_NOT_AVAILABLE) {
      coordinator.recordRefusal(body.groupId());
    }
    request.respond(new HeartbeatResponseData().setErrorCode(errors.recordError(error)));
  }

  private void handleLeave(KafkaRequest request, LeaveGroupRequestData body) {
    LeaveGroupResponseData response = new LeaveGroupResponseData();
    Errors error = coordinator.checkWritable(body.groupId());
    if (error == Errors.NONE) {
      CoordinatedGroup group = coordinator.loadGroup(body.groupId());
      if (request.getVersion() < FIRST_VERSION_WITH_MEMBER_LIST) {
        error = group.leave(body.memberId(), null);
      }
      for (MemberIdentity member : body.members()) {
        Errors memberError = group.leave(member.memberId(), member.groupInstanceId());
        response
            .members()
            .add(
                new MemberResponse()
                    .setMemberId(member.memberId())
                    .setGroupInstanceId(member.groupInstanceId())
                    .setErrorCode(errors.recordError(memberError)));
      }
      Errors leaveError = error;
      group.completeLeaves();
      group.awaitSaves(
          saveError ->
              request.respond(
                  response.setErrorCode(
                      errors.recordError(saveError == Errors.NONE ? leaveError : saveError))));
    } else {
      request.respond(response.setErrorCode(errors.recordError(error)));
    }
  }
}
