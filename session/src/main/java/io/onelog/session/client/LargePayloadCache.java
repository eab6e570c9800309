package io.onelog.session.client;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.LargeDeliveryFrame;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The latest large payload from each storage node. See {@link LargeDeliveryFrame}. */
final class LargePayloadCache {
  private static final long RETENTION_NANOS = 2 * LargeDeliveryFrame.REUSE_TIMEOUT.toNanos();

  private record Entry(LargeDeliveryFrame frame, long lastUseNanos) {}

  private final EventLoop loop;
  private final Map<Endpoint, Entry> entriesByNode = new HashMap<>();

  LargePayloadCache(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the batch of {@code frame} with its payload, or null if that has been lost. */
  ShardFrame.@Nullable EventBatch resolveBatch(Endpoint node, LargeDeliveryFrame frame) {
    LargeDeliveryFrame original = frame;
    if (frame.omitsPayload()) {
      Entry entry = entriesByNode.get(node);
      if (entry == null || entry.frame().payloadId() != frame.payloadId()) {
        return null;
      }
      original = entry.frame();
    }
    entriesByNode.put(node, new Entry(original, loop.getMonotonicNanos()));
    return frame.replacePayload(original.getPayload());
  }

  void removeIdlePayloads() {
    entriesByNode
        .values()
        .removeIf(entry -> loop.getMonotonicNanos() - entry.lastUseNanos() >= RETENTION_NANOS);
  }
}
