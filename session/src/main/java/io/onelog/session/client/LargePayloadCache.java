package io.onelog.session.client;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.LargeDeliveryFrame;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest large payload from each shard loop. See {@link LargeDeliveryFrame}. The limit on a
 * payload's size allows for only one per node, so equal payloads share their array, and the
 * collector may take any of them.
 */
final class LargePayloadCache {
  private static final long RETENTION_NANOS = 2 * LargeDeliveryFrame.REUSE_TIMEOUT.toNanos();

  private record Entry(long payloadId, SoftReference<byte[]> payload, long lastUseNanos) {}

  private final EventLoop loop;
  private final Map<Endpoint, Entry> entriesBySender = new HashMap<>();

  LargePayloadCache(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the batch of {@code frame} with its payload, or null if that has been lost. */
  ShardFrame.@Nullable EventBatch resolveBatch(Endpoint sender, LargeDeliveryFrame frame) {
    byte[] payload =
        frame.omitsPayload()
            ? findPayload(sender, frame.payloadId())
            : internPayload(frame.getPayload());
    if (payload == null) {
      return null;
    }
    entriesBySender.put(
        sender,
        new Entry(frame.payloadId(), new SoftReference<>(payload), loop.getMonotonicNanos()));
    return frame.replacePayload(payload);
  }

  void removeIdlePayloads() {
    entriesBySender
        .values()
        .removeIf(entry -> loop.getMonotonicNanos() - entry.lastUseNanos() >= RETENTION_NANOS);
  }

  private byte @Nullable [] findPayload(Endpoint sender, long payloadId) {
    Entry entry = entriesBySender.get(sender);
    return entry == null || entry.payloadId() != payloadId ? null : entry.payload().get();
  }

  private byte[] internPayload(byte[] payload) {
    return entriesBySender.values().stream()
        .map(entry -> entry.payload().get())
        .filter(cached -> Arrays.equals(cached, payload))
        .findFirst()
        .orElse(payload);
  }
}
