package io.onelog.kafka.group;

import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.access.AccessOperation;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/** Decodes the subscriptions and assignments of a classic group's members. */
final class ClassicSubscriptions {
  private static final int FIRST_VERSION_WITH_OWNED_PARTITIONS = 1;

  private ClassicSubscriptions() {}

  /** Returns the readable topics of all members, or null if a subscription is not a consumer's. */
  static @Nullable Set<String> listTopics(GroupMembership membership, StreamAccess access) {
    Set<String> topics = new HashSet<>();
    for (GroupMember member : membership.members()) {
      Struct subscription =
          membership.protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)
              ? decodeMessage(member.subscription(), 0, ConsumerProtocolSubscription.SCHEMAS)
              : null;
      if (subscription == null) {
        return null;
      }
      streamArray(subscription, "topics", String.class)
          .filter(access.createFilter(member.userName(), AccessOperation.READ))
          .forEach(topics::add);
    }
    return topics;
  }

  /** Returns the topics in which a cooperative member keeps partitions while it joins. */
  static List<String> listOwnedTopics(byte[] subscription) {
    Struct decoded =
        decodeMessage(
            subscription,
            FIRST_VERSION_WITH_OWNED_PARTITIONS,
            ConsumerProtocolSubscription.SCHEMAS);
    return decoded == null || !decoded.hasField("owned_partitions")
        ? List.of()
        : streamArray(decoded, "owned_partitions", Struct.class)
            .filter(topic -> topic.getArray("partitions").length > 0)
            .map(topic -> topic.getString("topic"))
            .toList();
  }

  static List<String> listAssignedTopics(byte[] assignment) {
    Struct decoded = decodeMessage(assignment, 0, ConsumerProtocolAssignment.SCHEMAS);
    return decoded == null
        ? List.of()
        : streamArray(decoded, "assigned_partitions", Struct.class)
            .map(topic -> topic.getString("topic"))
            .toList();
  }

  private static <T> Stream<T> streamArray(Struct message, String field, Class<T> elementType) {
    return Stream.of(message.getArray(field)).map(elementType::cast);
  }

  /**
   * Every version starts with the fields of its predecessors. Returns null for invalid input. The
   * generated classes are avoided, because their hash tables take cubic time for repeated topics.
   */
  private static @Nullable Struct decodeMessage(byte[] bytes, int maxVersion, Schema[] schemas) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      return schemas[Math.clamp(buffer.getShort(), 0, maxVersion)].read(buffer);
    } catch (SchemaException | BufferUnderflowException e) {
      return null;
    }
  }
}
