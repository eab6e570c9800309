package io.onelog.kafka.group;

import io.onelog.core.ShardId;
import io.onelog.metadata.ControllerSizes;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * One ConsumerGroupHeartbeat request.
 *
 * @param memberId the request's member id, or a new one if it has none
 * @param owned the partitions that the member reports, or null if they have not changed
 */
record ConsumerHeartbeat(
    ConsumerGroupHeartbeatRequestData body,
    String memberId,
    String clientId,
    String clientHost,
    @Nullable String userName,
    @Nullable Set<ShardId> owned,
    Consumer<Reply> callback) {
  /** The outcome. {@code assignment} is null if the member already knows it. */
  record Reply(Errors error, int memberEpoch, @Nullable List<ShardId> assignment) {}

  /** Returns whether this request joins the group or may change the member's topics. */
  boolean hasSubscription() {
    return body.subscribedTopicNames() != null || body.subscribedTopicRegex() != null;
  }

  /** Returns the estimated heap of the strings in this request. */
  long measureBytes() {
    return Stream.concat(
            Stream.of(
                body.groupId(), memberId, clientId, body.instanceId(), body.subscribedTopicRegex()),
            Stream.ofNullable(body.subscribedTopicNames()).flatMap(List::stream))
        .mapToLong(ControllerSizes::measureString)
        .sum();
  }

  void refuse(Errors error) {
    callback.accept(new Reply(error, -1, null));
  }
}
