package io.onelog.session.protocol;

import io.onelog.core.codec.TypeId;
import io.onelog.session.Delivery;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.transport.Message;
import java.time.Duration;
import java.util.List;

/**
 * A batch whose only event is a large {@link SessionEvent.Deliver}. A gateway keeps the latest such
 * payload of each shard loop, so that the deliveries to further subscribers need not carry it.
 *
 * @param omitsPayload whether the payload is that of an earlier frame with {@code payloadId}
 */
@TypeId(402)
public record LargeDeliveryFrame(long payloadId, boolean omitsPayload, ShardFrame.EventBatch batch)
    implements Message {
  /** A node omits a payload for this long after its last use. A gateway keeps it twice as long. */
  public static final Duration REUSE_TIMEOUT = Duration.ofSeconds(5);

  public byte[] getPayload() {
    return getDeliver().delivery().message().payload();
  }

  /** Returns a copy of the batch whose delivery has {@code payload}. */
  public ShardFrame.EventBatch replacePayload(byte[] payload) {
    SessionEvent.Deliver deliver = getDeliver();
    Delivery delivery = deliver.delivery();
    MqttMessage message = delivery.message();
    Delivery replaced =
        delivery.withMessage(
            new MqttMessage(
                message.topic(), message.qos(), message.retain(), payload, message.properties()));
    return new ShardFrame.EventBatch(
        batch.shardIndex(),
        batch.channelId(),
        batch.sequence(),
        batch.sentBytes(),
        batch.nextConnectionEpoch(),
        List.of(
            new SessionEvent.Deliver(
                deliver.connectionId(),
                deliver.sequence(),
                replaced,
                deliver.needsPromptCompletion(),
                deliver.deadline(),
                deliver.releasesPacketId())));
  }

  private SessionEvent.Deliver getDeliver() {
    return (SessionEvent.Deliver) batch.events().getFirst();
  }
}
