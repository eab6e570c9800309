package io.onelog.kafka.group;

import io.onelog.core.loop.EventLoop;
import io.onelog.metadata.ControllerSizes;
import io.onelog.metadata.GroupMember;
import java.util.function.Consumer;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A JoinGroup request with what a group needs to know about its sender.
 *
 * @param callback receives the response exactly once
 */
record JoinAttempt(
    JoinGroupRequestData body,
    short version,
    String clientId,
    String clientHost,
    @Nullable String userName,
    Consumer<JoinGroupResponseData> callback) {
  private static final int FIRST_VERSION_WITH_ISSUED_ID = 4;
  private static final int FIRST_VERSION_WITH_SKIP_ASSIGNMENT = 9;

  /** Returns whether a new member must first get its id, so that a retry adds no second member. */
  boolean requiresIssuedId() {
    return version >= FIRST_VERSION_WITH_ISSUED_ID && body.groupInstanceId() == null;
  }

  boolean canSkipAssignment() {
    return version >= FIRST_VERSION_WITH_SKIP_ASSIGNMENT;
  }

  Member createMember(String memberId, EventLoop loop) {
    Member member =
        new Member(
            memberId,
            body.groupInstanceId(),
            clientId,
            clientHost,
            new MemberSession(loop, GroupMember.NO_DEADLINE));
    member.applyJoin(this);
    return member;
  }

  /** Returns the estimated heap that this request adds to a group that has {@code known}. */
  long measureGrowthBytes(@Nullable Member known, EventLoop loop) {
    if (known != null) {
      return createMember(known.getId(), loop).measureBytes() - known.measureBytes();
    }
    return createMember("", loop).measureBytes()
        + MemberTable.ISSUED_ID_BYTES
        + ControllerSizes.measureEmptyGroup(body.groupId())
        + ControllerSizes.measureString(body.protocolType());
  }

  void refuse(Errors error) {
    refuse(error, body.memberId());
  }

  void refuse(Errors error, String memberId) {
    callback.accept(new JoinGroupResponseData().setErrorCode(error.code()).setMemberId(memberId));
  }
}
