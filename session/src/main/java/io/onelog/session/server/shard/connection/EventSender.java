package io.onelog.session.server.shard.connection;

import io.onelog.core.Environment;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.loop.AlignedTimer;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.SessionFrameBatcher;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sends the events of all of a loop's session shards as one frame per gateway and loop cycle. */
public final class EventSender {
  private final SessionFrameBatcher<ShardFrame.EventBatch> batcher;
  private final Messenger messenger;
  private final CoalescingTimer timer;
  private final AlignedTimer pacingTimer;
  private final StageSampler sendStage;
  private final LargeDeliverySender largeDeliveries;
  private final List<GatewayChannel> channelsToFlush = new ArrayList<>();
  private final List<GatewayChannel> pacedChannels = new ArrayList<>();

  /** Creates a sender that writes to {@code messenger}. */
  public EventSender(Environment environment, Messenger messenger) {
    this.messenger = messenger;
    EventLoop loop = environment.loop();
    sendStage = new StageSampler(environment, Stage.DELIVERY_SEND);
    batcher = new SessionFrameBatcher<>(messenger, ShardFrame::new);
    largeDeliveries = new LargeDeliverySender(loop, messenger);
    timer = new CoalescingTimer(loop, Duration.ZERO, this::sendFrames);
    pacingTimer = new AlignedTimer(loop, ChannelHeartbeat.PACING_PERIOD, this::sendPacedFrames);
  }

  /** Tells {@code gateway} that the channel does not exist here. */
  public void sendReset(Endpoint gateway, int shardIndex, long channelId) {
    sendBatch(gateway, ShardFrame.EventBatch.reset(shardIndex, channelId), 0);
    timer.request();
  }

  /** Sends {@code reply} behind the batches that have a sequence already. */
  public void sendHeartbeatReply(Endpoint gateway, ChannelHeartbeat.Reply reply) {
    batcher.sendFrames();
    messenger.send(gateway, reply);
  }

  /** Calls {@link GatewayChannel#flushBatch} at the end of this loop cycle. */
  void scheduleFlush(GatewayChannel channel) {
    channelsToFlush.add(channel);
    sendStage.startStage(this, 0);
    timer.request();
  }

  /** As {@link #scheduleFlush}, at a time that all loops share, so their frames share a packet. */
  void schedulePacedFlush(GatewayChannel channel) {
    pacedChannels.add(channel);
    pacingTimer.requestRun();
  }

  void sendBatch(Endpoint gateway, ShardFrame.EventBatch batch, long sizeBytes) {
    batcher.addItem(gateway, batch, sizeBytes);
  }

  /** Sends {@code batch}, whose only event delivers {@code payload}, behind the queued ones. */
  void sendLargeBatch(Endpoint gateway, ShardFrame.EventBatch batch, byte[] payload) {
    batcher.sendFrames();
    largeDeliveries.sendBatch(gateway, batch, payload);
  }

  /** A gateway also opens a channel when it lacks a payload that a frame has omitted. */
  void onChannelOpened(Endpoint gateway) {
    largeDeliveries.forgetGateway(gateway);
  }

  private void sendPacedFrames() {
    pacedChannels.forEach(GatewayChannel::flushBatch);
    pacedChannels.clear();
    batcher.sendFrames();
  }

  private void sendFrames() {
    channelsToFlush.forEach(GatewayChannel::flushBatch);
    channelsToFlush.clear();
    batcher.sendFrames();
    sendStage.finishStage(this, 0);
  }
}
