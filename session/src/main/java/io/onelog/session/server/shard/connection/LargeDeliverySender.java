package io.onelog.session.server.shard.connection;

import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.LargeDeliveryFrame;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Sends a loop's latest large payload once to each gateway. See {@link LargeDeliveryFrame}. */
final class LargeDeliverySender {
  private static final byte[] NO_PAYLOAD = {};

  private final EventLoop loop;
  private final Messenger messenger;
  private final Map<Endpoint, Long> expiryNanosByGateway = new HashMap<>();
  private byte[] payload = NO_PAYLOAD;
  private long payloadId;

  LargeDeliverySender(EventLoop loop, Messenger messenger) {
    this.loop = loop;
    this.messenger = messenger;
    loop.schedulePeriodic(LargeDeliveryFrame.REUSE_TIMEOUT, this::releaseIdlePayload);
  }

  /** Sends {@code batch}, whose only event delivers {@code deliveredPayload}. */
  void sendBatch(Endpoint gateway, ShardFrame.EventBatch batch, byte[] deliveredPayload) {
    releaseIdlePayload();
    if (!Arrays.equals(payload, deliveredPayload)) {
      // The id must differ from those of this node's earlier boots.
      payloadId = loop.getRandom().nextLong();
      expiryNanosByGateway.clear();
    }
    payload = deliveredPayload;
    long expiryNanos = loop.getMonotonicNanos() + LargeDeliveryFrame.REUSE_TIMEOUT.toNanos();
    LargeDeliveryFrame frame = new LargeDeliveryFrame(payloadId, false, batch);
    if (expiryNanosByGateway.put(gateway, expiryNanos) != null) {
      frame = new LargeDeliveryFrame(payloadId, true, frame.replacePayload(NO_PAYLOAD));
    }
    messenger.send(gateway, frame);
  }

  void forgetGateway(Endpoint gateway) {
    expiryNanosByGateway.remove(gateway);
  }

  private void releaseIdlePayload() {
    long nowNanos = loop.getMonotonicNanos();
    expiryNanosByGateway.values().removeIf(expiryNanos -> nowNanos >= expiryNanos);
    if (expiryNanosByGateway.isEmpty()) {
      payload = NO_PAYLOAD;
    }
  }
}
