package io.onelog.session.shard;

import io.onelog.core.Environment;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.core.loop.CoalescingTimer;
import io.onelog.core.loop.EventLoop;
import io.onelog.session.protocol.FrameBatcher;
import io.onelog.session.protocol.ShardFrame;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Messenger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Sends the events of all of a node's session shards as one frame per gateway and loop cycle. */
public final class EventSender {
  private final FrameBatcher<ShardFrame.Section> batcher;
  private final CoalescingTimer timer;
  private final StageSampler sendStage;
  private final LargeDeliverySender largeDeliveries;
  private final List<GatewayChannel> channelsToFlush = new ArrayList<>();

  /** Creates a sender that writes to {@code messenger}. */
  public EventSender(Environment environment, Messenger messenger) {
    EventLoop loop = environment.loop();
    sendStage = new StageSampler(environment, Stage.DELIVERY_SEND);
    batcher = new FrameBatcher<>(messenger, ShardFrame::new);
    largeDeliveries = new LargeDeliverySender(loop, messenger);
    timer = new CoalescingTimer(loop, Duration.ZERO, this::sendFrames);
  }

  /** Tells {@code gateway} that the channel does not exist here. */
  public void sendReset(Endpoint gateway, int shardIndex, long channelId) {
    sendSection(gateway, ShardFrame.Section.reset(shardIndex, channelId), 0);
    timer.request();
  }

  /** Calls {@link GatewayChannel#flushSection} at the end of this loop cycle. */
  void scheduleFlush(GatewayChannel channel) {
    channelsToFlush.add(channel);
    sendStage.startStage(this, 0);
    timer.request();
  }

  void sendSection(Endpoint gateway, ShardFrame.Section section, long sizeBytes) {
    batcher.addItem(gateway, section, sizeBytes);
  }

  /** Sends {@code section}, whose only event delivers {@code payload}, behind the queued ones. */
  void sendLargeSection(Endpoint gateway, ShardFrame.Section section, byte[] payload) {
    batcher.sendFrames();
    largeDeliveries.sendSection(gateway, section, payload);
  }

  /** A gateway also opens a channel when it lacks a payload that a frame has omitted. */
  void onChannelOpened(Endpoint gateway) {
    largeDeliveries.forgetGateway(gateway);
  }

  private void sendFrames() {
    channelsToFlush.forEach(GatewayChannel::flushSection);
    channelsToFlush.clear();
    batcher.sendFrames();
    sendStage.finishStage(this, 0);
  }
}
