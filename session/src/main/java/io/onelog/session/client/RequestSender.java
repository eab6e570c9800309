package io.onelog.session.client;

import io.onelog.core.loop.AlignedTimer;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.SessionConfig;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.GatewayIds;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.util.ArrayList;
import java.util.List;

/** Sends the requests of a gateway's channels, as one frame per shard loop. */
final class RequestSender {
  /** Deferred requests wait for at most this fraction of a tick. */
  private static final int DEFERRALS_PER_TICK = 2;

  private final SessionFrameBatcher<GatewayFrame.RequestBatch> batcher;
  private final CoalescingTimer flushTimer;
  private final AlignedTimer deferralTimer;
  private final AlignedTimer pacingTimer;

  // A channel may be listed repeatedly, but at most once for each of its batches.
  private final List<ClientChannel> dueChannels = new ArrayList<>();
  private final List<ClientChannel> deferredChannels = new ArrayList<>();
  private final List<ClientChannel> pacedChannels = new ArrayList<>();
  private boolean isPaced;

  RequestSender(EventLoop loop, SessionConfig.Timeouts timeouts, Messenger messenger) {

    long gatewayId =
        GatewayIds.createGatewayId(
            messenger.getLocalEndpoint().nodeId(), loop.getRandom().nextLong());
    batcher = new SessionFrameBatcher<>(messenger, batches -> new GatewayFrame(gatewayId, batches));
    flushTimer =
        new CoalescingTimer(loop, timeouts.batchInterval(), () -> flushChannels(dueChannels));
    deferralTimer =
        new AlignedTimer(
            loop,
            timeouts.tickInterval().dividedBy(DEFERRALS_PER_TICK),
            () -> flushChannels(deferredChannels));
    pacingTimer =
        new AlignedTimer(loop, ChannelHeartbeat.PACING_PERIOD, () -> flushChannels(pacedChannels));
  }

  boolean isPaced() {
    return isPaced;
  }

  void setPaced(boolean isPaced) {
    this.isPaced = isPaced;
  }

  /** As {@link #requestFlush}, or later while the channels are paced. */
  void requestPacedFlush(ClientChannel channel) {
    if (isPaced) {
      pacedChannels.add(channel);
      pacingTimer.requestRun();
    } else {
      requestFlush(channel);
    }
  }

  /** Calls {@link ClientChannel#flushBatch} at the end of this loop cycle. */
  void requestFlush(ClientChannel channel) {
    dueChannels.add(channel);
    flushTimer.request();
  }

  /** Calls {@link ClientChannel#flushBatch} at a time that all gateways of the node share. */
  void requestDeferredFlush(ClientChannel channel) {
    deferralTimer.requestRun();

    deferredChannels.add(channel);
  }

  void addBatch(Endpoint leader, GatewayFrame.RequestBatch batch, long sizeBytes) {
    batcher.addItem(leader, batch, sizeBytes);
  }

  /** Sends the batches that {@link #addBatch} has queued. */
  void sendFrames() {
    batcher.sendFrames();
  }

  private void flushChannels(List<ClientChannel> channels) {
    channels.forEach(ClientChannel::flushBatch);
    channels.clear();
    sendFrames();
  }
}
