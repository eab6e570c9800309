package io.onelog.session.server.shard.outbox;

import static java.util.Objects.requireNonNull;

import io.onelog.core.ShardId;
import io.onelog.core.time.ClusterClock;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.SourceMessage;
import io.onelog.session.server.shard.SessionShardContext;
import io.onelog.session.server.state.OutboxEvent;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The latest commands of a shard loop without their payloads, so that most events need no read. */
public final class CommandCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final byte[] NO_PAYLOAD = {};

  /** Identifies a record. */
  public record Key(ShardId source, long offset) {}

  private final SequencedMap<Key, SourceMessage> commands = new LinkedHashMap<>();
  private final long capacityBytes;
  private long sizeBytes;

  public CommandCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public @Nullable SourceMessage findCommand(Key key) {
    return commands.get(key);
  }

  /** Keeps {@code message}, and returns it with only its times and its correlation data. */
  SourceMessage putCommand(Key key, SourceMessage message) {
    MessageProperties properties = message.message().properties();
    MessageProperties kept =
        new MessageProperties(
            false,
            properties.expirySeconds(),
            null,
            null,
            properties.correlationData(),
            List.of(),
            MessageProperties.NO_PUBLISHER);
    SourceMessage command =
        new SourceMessage(
            message.offset(),
            message.expiryStartMs(),
            new MqttMessage("", 0, false, NO_PAYLOAD, kept),
            false,
            message.timestampMs());
    sizeBytes += estimateBytes(command) - estimateBytes(commands.put(key, command));
    while (sizeBytes > capacityBytes) {
      sizeBytes -= estimateBytes(requireNonNull(commands.pollFirstEntry()).getValue());
    }
    return command;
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

  private static long estimateBytes(@Nullable SourceMessage command) {
    return command == null
        ? 0
        : ENTRY_OVERHEAD_BYTES + MessageSizes.estimateBytes(command.message());
  }
}
