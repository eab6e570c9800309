package io.onelog.kafka.group;

import io.onelog.metadata.GroupMember;
import io.onelog.metadata.GroupMembership;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.jspecify.annotations.Nullable;

/** Decodes the subscriptions of a classic group's members. */
final class ClassicSubscriptions {
  private ClassicSubscriptions() {}

  /** Returns the topics of all members, or null if a subscription is not a consumer's. */
  static @Nullable Set<String> listTopics(GroupMembership membership) {
    Set<String> topics = new HashSet<>();
    for (GroupMember member : membership.members()) {
      if (!membership.protocolType().equals(ConsumerGroup.PROTOCOL_TYPE)) {
        return null;
      }
      try {
        ByteBufferAccessor reader = new ByteBufferAccessor(ByteBuffer.wrap(member.subscription()));
        reader.readShort(); // Every version starts with the fields of version 0.
        topics.addAll(new ConsumerProtocolSubscription(reader, (short) 0).topics());
      } catch (RuntimeException e) { // The codec reports invalid input as plain RuntimeException.
        return null;
      }
    }
    return topics;
  }
}
