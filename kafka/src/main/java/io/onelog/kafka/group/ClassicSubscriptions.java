package io.onelog.kafka.group;

import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import io.onelog.metadata.access.AccessOperation;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.common.protocol.types.Struct;
import org.jspecify.annotations.Nullable;

/** Decodes the subscriptions of a classic group's members. */
final class ClassicSubscriptions {

  private ClassicSubscriptions() {}

  /** Returns the readable topics of all members, or null if a subscription is not a consumer's. */
  static @Nullable Set<String> listTopics(GroupMembership membership, StreamAccess access) {
    Set<String> topics = new HashSet<>();
    for (GroupMember member : membership.members()) {
      Struct subscription =
          membership.protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)
              ? decodeStruct(ConsumerProtocolSubscription.SCHEMA_0, member.subscription())
              : null;
      if (subscription == null) {
        return null;
      }
      Stream.of(subscription.getArray("topics"))
          .map(String.class::cast)
          .filter(access.createFilter(member.userName(), AccessOperation.READ))
          .forEach(topics::add);
    }
    return topics;
  }

  /**
   * Every version starts with the fields of its predecessors. Returns null for invalid input. The
   * generated classes are avoided, because their hash tables take cubic time for repeated topics.
   */
  static @Nullable Struct decodeStruct(Schema schema, byte[] bytes) {
    try {
      ByteBuffer buffer = ByteBuffer.wrap(bytes);
      var _ = buffer.getShort();
      return schema.read(buffer);
    } catch (SchemaException | BufferUnderflowException e) {
      return null;
    }
  }
}
