package io.onelog.kafka.group;

import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.access.AccessOperation;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Decodes the subscriptions and assignments of a classic group's members. */
final class ClassicSubscriptions {
  private static final int FIRST_VERSION_WITH_OWNED_PARTITIONS = 1;

  private ClassicSubscriptions() {}

  /** Returns the readable topics of all members, or null if a subscription is not a consumer's. */
  static @Nullable Set<String> listTopics(GroupMembership membership, StreamAccess access) {
    Set<String> topics = new HashSet<>();
    for (GroupMember member : membership.members()) {
      ConsumerProtocolSubscription subscription =
          membership.protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)
              ? decodeMessage(member.subscription(), 0, ConsumerProtocolSubscription::new)
              : null;
      if (subscription == null) {
        return null;
      }
      subscription.topics().stream()
          .filter(access.createFilter(member.userName(), AccessOperation.READ))
          .forEach(topics::add);
    }
    return topics;
  }

  /** Returns the topics in which a cooperative member keeps partitions while it joins. */
  static List<String> listOwnedTopics(byte[] subscription) {
    ConsumerProtocolSubscription decoded =
        decodeMessage(
            subscription, FIRST_VERSION_WITH_OWNED_PARTITIONS, ConsumerProtocolSubscription::new);
    return decoded == null
        ? List.of()
        : decoded.ownedPartitions().stream()
            .filter(topic -> !topic.partitions().isEmpty())
            .map(topic -> topic.topic())
            .toList();
  }

  static List<String> listAssignedTopics(byte[] assignment) {
    ConsumerProtocolAssignment decoded =
        decodeMessage(assignment, 0, ConsumerProtocolAssignment::new);
    return decoded == null
        ? List.of()
        : decoded.assignedPartitions().stream().map(topic -> topic.topic()).toList();
  }

  /** Every version starts with the fields of its predecessors. Returns null for invalid input. */
  private static <T> @Nullable T decodeMessage(
      byte[] bytes, int maxVersion, BiFunction<ByteBufferAccessor, Short, T> decoder) {
    try {
      ByteBufferAccessor reader = new ByteBufferAccessor(ByteBuffer.wrap(bytes));
      return decoder.apply(reader, (short) Math.clamp(reader.readShort(), 0, maxVersion));
    } catch (RuntimeException e) { // The codec reports invalid input as plain RuntimeException.
      return null;
    }
  }
}
