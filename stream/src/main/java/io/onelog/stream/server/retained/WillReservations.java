package io.onelog.stream.server.retained;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.mapping.Publication;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * The space that a shard has promised to the retained wills of accepted CONNECTs. A will replaces
 * its topic's message, so a topic needs only the greater of the two sizes.
 */
final class WillReservations {
  private static final int RESERVATION_BYTES = 24;
  private static final int TOPIC_OVERHEAD_BYTES = 120;

  /** {@code sizeBytes} is that of the largest will since {@code topic} last had no reservation. */
  record Reservation(long id, String topic, long sizeBytes) {}

  private static final class ReservedTopic {
    final String topic;
    int reservationCount;
    long sizeBytes;

    /** The part of {@link #sizeBytes} that exceeds the topic's message. */
    long excessBytes;

    ReservedTopic(String topic) {
      this.topic = topic;
    }
  }

  private final Long2ObjectHashMap<ReservedTopic> topicsById = new Long2ObjectHashMap<>();
  private final Map<String, ReservedTopic> topicsByName = new HashMap<>();
  private final RetainedUsage excessUsage;
  private final ToLongFunction<String> getMessageBytes;
  private long overheadBytes;

  WillReservations(TopicTemplate template, ToLongFunction<String> getMessageBytes) {
    excessUsage = new RetainedUsage(template);
    this.getMessageBytes = getMessageBytes;
  }

  /** Returns the growth of the table if all wills were published. */
  RetainedUsage getExcessUsage() {
    return excessUsage;
  }

  /** Returns that growth plus the memory of the reservations themselves. */
  long getChargedBytes() {
    return excessUsage.getTotalBytes()
        + overheadBytes
        + (long) topicsById.size() * RESERVATION_BYTES;
  }

  long getReservedBytes(String topic) {
    ReservedTopic reserved = topicsByName.get(topic);
    return reserved == null ? 0 : reserved.sizeBytes;
  }

  /** Ignores a repetition, which a new leader of a session shard may send. */
  void addReservation(Reservation added) {
    if (topicsById.containsKey(added.id())) {
      return;
    }
    ReservedTopic reserved = topicsByName.computeIfAbsent(added.topic(), ReservedTopic::new);
    if (reserved.reservationCount++ == 0) {
      overheadBytes += TOPIC_OVERHEAD_BYTES + reserved.topic.length();
    }
    topicsById.put(added.id(), reserved);
    reserved.sizeBytes = Math.max(reserved.sizeBytes, added.sizeBytes());
    updateExcess(reserved);
  }

  void removeReservation(long id) {
    ReservedTopic reserved = topicsById.remove(id);
    if (reserved != null && --reserved.reservationCount == 0) {
      topicsByName.remove(reserved.topic);
      overheadBytes -= TOPIC_OVERHEAD_BYTES + reserved.topic.length();
      reserved.sizeBytes = 0;
      updateExcess(reserved);
    }
  }

  void onMessageChanged(String topic) {
    ReservedTopic reserved = topicsByName.isEmpty() ? null : topicsByName.get(topic);
    if (reserved != null) {
      updateExcess(reserved);
    }
  }

  List<Reservation> listReservations() {
    List<Reservation> reservations = new ArrayList<>(topicsById.size());
    topicsById.forEachLong(
        (id, reserved) ->
            reservations.add(new Reservation(id, reserved.topic, reserved.sizeBytes)));
    return reservations;
  }

  private void updateExcess(ReservedTopic reserved) {
    long excessBytes =
        Math.max(0, reserved.sizeBytes - getMessageBytes.applyAsLong(reserved.topic));
    excessUsage.addBytes(reserved.topic, Publication.NO_CLIENT, excessBytes - reserved.excessBytes);
    reserved.excessBytes = excessBytes;
  }
}
