package io.onelog.session.server.shard.outbox;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.List;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * What events repeat of the latest commands of a shard loop, so that most events need no read. It
 * is a ring of primitive values, because objects that live for seconds burden the collector.
 */
public final class CommandCache {
  /** Identifies a record. */
  public record Key(ShardId source, long offset) {}

  // The fields of a row.
  private static final int SOURCE = 0;
  private static final int OFFSET = 1;
  private static final int EXPIRY_START_MS = 2;
  private static final int EXPIRY_SECONDS = 3;
  private static final int TIMESTAMP_MS = 4;
  private static final int FIELD_COUNT = 5;

  private static final int WAY_COUNT = 8;
  private static final int SLOTS_PER_ROW = 2;

  /** Half of it is for correlation data. */
  private static final int BYTES_PER_ROW = 104;

  private static final int MIN_ROW_COUNT = 64;
  private static final int ARRAY_OVERHEAD_BYTES = 16;
  private static final byte[] NO_PAYLOAD = {};

  private final int rowCount;
  private final long maxCorrelationBytes;

  // These are allocated for the first command.
  private long[] rows = {};
  private byte[] @Nullable [] correlationData = {};

  /**
   * Sets of {@link #WAY_COUNT} row numbers, by hash of the key. A row may since have been reused.
   */
  private int[] slots = {};

  private long correlationBytes;

  /** The rows from {@code firstNumber} up to {@code endNumber} are valid. Both wrap around. */
  private int firstNumber = 1;

  private int endNumber = 1;

  public CommandCache(long capacityBytes) {
    rowCount =
        Integer.highestOneBit(Math.clamp(capacityBytes / BYTES_PER_ROW, MIN_ROW_COUNT, 1 << 20));
    maxCorrelationBytes = capacityBytes / 2;
  }

  /** Returns the command with only its times and its correlation data. */
  public @Nullable SourceMessage findCommand(ShardId source, long offset) {
    int row = findRow(packSource(source), offset);
    if (row < 0) {
      return null;
    }
    int index = row * FIELD_COUNT;
    return createCommand(
        offset,
        rows[index + EXPIRY_START_MS],
        rows[index + EXPIRY_SECONDS],
        rows[index + TIMESTAMP_MS],
        correlationData[row]);
  }

  /** Keeps what {@link #findCommand} returns of {@code message}. */
  void putCommand(ShardId source, SourceMessage message) {
    if (rows.length == 0) {
      rows = new long[rowCount * FIELD_COUNT];
      correlationData = new byte[rowCount][];
      slots = new int[rowCount * SLOTS_PER_ROW];
    }
    long packedSource = packSource(source);
    MessageProperties properties = message.message().properties();
    byte[] data = properties.correlationData();
    while (firstNumber != endNumber
        && (endNumber - firstNumber == rowCount
            || correlationBytes + estimateBytes(data) > maxCorrelationBytes)) {
      setCorrelationData(firstNumber++ & (rowCount - 1), null);
    }
    int firstSlot = findFirstSlot(packedSource, message.offset());
    System.arraycopy(slots, firstSlot, slots, firstSlot + 1, WAY_COUNT - 1);
    slots[firstSlot] = endNumber;
    int row = endNumber++ & (rowCount - 1);
    int index = row * FIELD_COUNT;
    rows[index + SOURCE] = packedSource;
    rows[index + OFFSET] = message.offset();
    rows[index + EXPIRY_START_MS] = message.expiryStartMs();
    rows[index + EXPIRY_SECONDS] = properties.expirySeconds();
    rows[index + TIMESTAMP_MS] = message.timestampMs();
    setCorrelationData(row, data);
  }

  /** Returns whether the record is the one that was kept last, as in a broadcast. */
  boolean isLatest(ShardId source, long offset) {
    return firstNumber != endNumber
        && hasKey((endNumber - 1) & (rowCount - 1), packSource(source), offset);
  }

  /** Returns {@code message} as {@link #findCommand} would. */
  static SourceMessage removeContent(SourceMessage message) {
    MessageProperties properties = message.message().properties();
    return createCommand(
        message.offset(),
        message.expiryStartMs(),
        properties.expirySeconds(),
        message.timestampMs(),
        properties.correlationData());
  }

  /** Returns the details of {@code command} under the present default expiry of its stream. */
  static OutboxEvent.CommandDetails describeCommand(
      SessionShardContext context, ShardId source, SourceMessage command) {
    ClusterClock clock = context.loop().getClock();
    long expiryMs =
        context
            .logReader()
            .resolveExpiry(source, command)
            .getExpiryMs(clock.getDeliveryReference());
    return new OutboxEvent.CommandDetails(
        Math.max(0, command.timestampMs()),
        expiryMs == Long.MAX_VALUE ? 0 : expiryMs + clock.getStepOffsetMillis(),
        command.message().properties().correlationData());
  }

  private int findRow(long packedSource, long offset) {
    if (firstNumber == endNumber) {
      return -1;
    }
    int firstSlot = findFirstSlot(packedSource, offset);
    for (int slot = firstSlot; slot < firstSlot + WAY_COUNT; slot++) {
      int row = slots[slot] & (rowCount - 1);
      if (Integer.compareUnsigned(slots[slot] - firstNumber, endNumber - firstNumber) < 0
          && hasKey(row, packedSource, offset)) {
        return row;
      }
    }
    return -1;
  }

  private boolean hasKey(int row, long packedSource, long offset) {
    return rows[row * FIELD_COUNT + OFFSET] == offset
        && rows[row * FIELD_COUNT + SOURCE] == packedSource;
  }

  private int findFirstSlot(long packedSource, long offset) {
    return Hashing.hash(
            packedSource * 0x9E37_79B9_7F4A_7C15L + offset, slots.length / WAY_COUNT - 1)
        * WAY_COUNT;
  }

  private void setCorrelationData(int row, byte @Nullable [] data) {
    if (data != null || correlationBytes > 0) {
      correlationBytes += estimateBytes(data) - estimateBytes(correlationData[row]);
      correlationData[row] = data;
    }
  }

  private static SourceMessage createCommand(
      long offset,
      long expiryStartMs,
      long expirySeconds,
      long timestampMs,
      byte @Nullable [] data) {
    MessageProperties properties =
        new MessageProperties(
            false, expirySeconds, null, null, data, List.of(), MessageProperties.NO_PUBLISHER);
    return new SourceMessage(
        offset,
        expiryStartMs,
        new MqttMessage("", 0, false, NO_PAYLOAD, properties),
        false,
        timestampMs);
  }

  private static long packSource(ShardId source) {
    return (long) source.streamId() << Integer.SIZE | source.index();
  }

  private static long estimateBytes(byte @Nullable [] data) {
    return data == null ? 0 : ARRAY_OVERHEAD_BYTES + data.length;
  }
}
