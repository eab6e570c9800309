package io.onelog.simulation.history;

import io.onelog.core.ShardId;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;

/** Decodes record batches with the Kafka client's own codec. */
public final class Records {
  private Records() {}

  /** One record, with the leader epoch of its batch. */
  public record Item(long offset, int leaderEpoch, SimulatedMessage message) {}

  /** Verifies the checksums of {@code records}, and records each as seen by {@code witness}. */
  public static List<Item> readRecords(
      History history, String witness, TopicPartition partition, MemoryRecords records) {
    List<Item> items = new ArrayList<>();
    for (RecordBatch batch : records.batches()) {
      if (!batch.isValid()) {
        throw new Violation(
            "P2",
            witness + " read a damaged batch at offset=" + batch.baseOffset() + " of " + partition);
      }
      for (Record record : batch) {
        SimulatedMessage message = history.findMessage(witness, record.value());
        history.recordEvent(new Event.RecordSeen(witness, partition, record.offset(), message));
        history.recordEvent(new Event.TimestampSeen(message, record.timestamp()));
        items.add(new Item(record.offset(), batch.partitionLeaderEpoch(), message));
      }
    }
    return items;
  }

  /** Records an {@link Event.ResentMessageStored} for each such message in {@code records}. */
  public static void readResentMessages(History history, ShardId shardId, MemoryRecords records) {
    for (var record : records.records()) {
      if (record.hasKey() && Utils.utf8(record.key()).endsWith(Event.ResentMessageStored.KEY)) {
        history.recordEvent(
            new Event.ResentMessageStored(record.value().getInt(), shardId, record.offset()));
      }
    }
  }
}
