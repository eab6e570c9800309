package io.onelog.bench.device;

import static io.netty.handler.codec.mqtt.MqttMessageType.PUBACK;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBCOMP;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREC;
import static io.netty.handler.codec.mqtt.MqttMessageType.PUBREL;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.bench.TestPlans;
import io.onelog.bench.audit.Finding;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.WorkloadKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** Plays the broker's side of one device's connections. */
class DeviceTest implements Connector {
  private static final int NO_RECEIVE_MAXIMUM = 65_535;

  private final Queue<Runnable> timers = new ArrayDeque<>();
  private EmbeddedChannel channel;
  private LoopContext context;
  private Device device;

  @Override
  public void connect(int index, MqttClientConnection connection) {
    channel = new EmbeddedChannel(connection);
  }

  @Override
  public void schedule(long delayNanos, Runnable action) {
    timers.add(action);
  }

  @Test
  void shouldQueueReadingsBeyondTheWindowAndReusePacketIds() {
    startDevice(1);

    publishReadings(4);
    assertThat(readPackets()).containsExactly("PUBLISH 1 #0", "PUBLISH 2 #1", "PUBLISH 3 #2");

    reply(PUBACK, 1);
    assertThat(readPackets()).containsExactly("PUBLISH 1 #3");
  }

  @Test
  void shouldResendReleasesAndDuplicatesInOrderOnResume() {
    startDevice(2);
    publishReadings(2);
    reply(PUBREC, 1);

    reconnect(true, NO_RECEIVE_MAXIMUM);
    publishReadings(1);

    assertThat(readPackets())
        .containsExactly("CONNECT", "PUBREL 1", "PUBLISH 2 #1 DUP", "PUBLISH 3 #2");
    device.stop();
    assertThat(context.readings().sentCounts()).containsExactly(3);
    assertThat(context.readings().acknowledgedCounts()).containsExactly(1);
    assertThat(context.readings().retransmissionCounts()).containsExactly(1);
    assertThat(context.readings().disconnectCounts()).containsExactly(1);
    assertThat(getFaults()).isEmpty();
  }

  @Test
  void shouldDrainOnlyAfterPubcomp() {
    startDevice(2);
    publishReadings(1);

    reply(PUBREC, 1);
    assertThat(device.isDrained()).isFalse();

    reply(PUBCOMP, 1);
    assertThat(device.isDrained()).isTrue();
  }

  @Test
  void shouldRespectSmallerReceiveMaximumOnResume() {
    startDevice(1);
    publishReadings(3);

    reconnect(true, 1);
    assertThat(readPackets()).containsExactly("CONNECT", "PUBLISH 1 #0 DUP");

    reply(PUBACK, 1);
    assertThat(readPackets()).containsExactly("PUBLISH 2 #1 DUP");
  }

  @Test
  void shouldReportLostSessionAndSubscribeAgain() {
    startDevice(1);

    reconnect(false, NO_RECEIVE_MAXIMUM);

    assertThat(readPackets()).containsExactly("CONNECT", "SUBSCRIBE");
    assertThat(getFaults()).containsExactly(FindingKind.SESSION_LOST);
  }

  @Test
  void shouldReportUnsolicitedAcknowledgment() {
    startDevice(1);
    publishReadings(1);
    reply(PUBACK, 1);

    reply(PUBACK, 1);

    assertThat(getFaults()).containsExactly(FindingKind.PROTOCOL_ERROR);
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void shouldNotCountRefusedReadingAsAcknowledged() {
    startDevice(1);
    publishReadings(1);

    channel.writeInbound(MqttMessageBuilders.pubAck().packetId(1).reasonCode((byte) 0x97).build());
    device.stop();

    assertThat(getFaults()).containsExactly(FindingKind.REFUSED);
    assertThat(context.readings().acknowledgedCounts()).containsExactly(0);
  }

  @Test
  void shouldDeduplicateQos2CommandUntilItIsReleased() {
    startDevice(2);
    deliverCommand(0, 9);
    reconnect(true, NO_RECEIVE_MAXIMUM);

    deliverCommand(0, 9);
    reply(PUBREL, 9);
    assertThat(readPackets()).containsExactly("CONNECT", "PUBREC 9", "PUBCOMP 9");
    assertThat(context.commands().createLedger().duplicateCounts()).containsExactly(0);

    deliverCommand(0, 9);
    assertThat(context.commands().createLedger().duplicateCounts()).containsExactly(1);
  }

  @Test
  void shouldReportCommandOfAnotherDevice() {
    startDevice(2);

    deliverCommand(1, 9);

    assertThat(getFaults()).containsExactly(FindingKind.CORRUPTED);
  }

  @Test
  void shouldPingWhenIdleAndCloseWithoutResponse() {
    startDevice(1);

    advanceSeconds(60);
    assertThat(readPackets()).containsExactly("PINGREQ");

    advanceSeconds(31);
    assertThat(channel.isOpen()).isFalse();
    assertThat(context.task().metrics().getCounts()).containsEntry(Counter.DISCONNECTS, 1L);
  }

  @Test
  void shouldRetryRefusedConnection() {
    startDevice(1);
    channel.close();
    runTimers();

    channel.writeInbound(
        MqttMessageBuilders.connAck()
            .returnCode(MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE)
            .build());
    reconnect(true, NO_RECEIVE_MAXIMUM);

    assertThat(getFaults()).isEmpty();
    assertThat(context.task().metrics().getCounts())
        .containsEntry(Counter.CONNECT_FAILURES, 1L)
        .containsEntry(Counter.SESSIONS_RESUMED, 1L);
  }

  @Test
  void shouldReportCommandThatIsOmittedBeforeItsDeadline() {
    startDevice(2, "--command-expiry=600");
    String topic = context.task().plan().getCommandTopic(0);

    channel.writeInbound(
        MqttPackets.createPublish(topic, 2, 1, false, context.commandCodec().encode(0, 1)));

    assertThat(getFaults()).containsExactly(FindingKind.LOST);
  }

  @Test
  void shouldGiveUpSilentConnectionAfterResponseTimeout() {
    startDevice(2, "--response-timeout=3");
    publishReadings(1);
    reply(PUBREC, 1);

    device.advanceTime(3_000);
    assertThat(channel.isOpen()).isTrue();

    device.advanceTime(200);
    assertThat(channel.isOpen()).isFalse();
  }

  private void startDevice(int qos) {
    startDevice(qos, "--command-expiry=0");
  }

  private void startDevice(int qos, String option) {
    RunPlan plan =
        TestPlans.createPlan(
            WorkloadKind.DENSE,
            option + " --devices=2 --max-in-flight=3 --qos2-percent=" + (qos == 2 ? 100 : 0));
    context = LoopContext.create(TestPlans.createContext(plan), this, new DeviceRange(0, 1));
    device = new Device(context, 0);
    device.start(() -> {});
    acceptConnection(false, NO_RECEIVE_MAXIMUM);
    channel.writeInbound(
        MqttMessageBuilders.subAck()
            .packetId(MqttPackets.SUBSCRIBE_PACKET_ID)
            .addGrantedQos(MqttQoS.valueOf(qos))
            .build());
    assertThat(readPackets()).containsExactly("CONNECT", "SUBSCRIBE");
  }

  private void reconnect(boolean sessionPresent, int receiveMaximum) {
    channel.close();
    runTimers();
    acceptConnection(sessionPresent, receiveMaximum);
  }

  private void runTimers() {
    while (!timers.isEmpty()) {
      timers.remove().run();
    }
  }

  private void acceptConnection(boolean sessionPresent, int receiveMaximum) {
    MqttProperties properties = new MqttProperties();
    properties.add(
        new MqttProperties.IntegerProperty(MqttProperties.RECEIVE_MAXIMUM, receiveMaximum));
    channel.writeInbound(
        MqttMessageBuilders.connAck()
            .returnCode(MqttConnectReturnCode.CONNECTION_ACCEPTED)
            .sessionPresent(sessionPresent)
            .properties(properties)
            .build());
  }

  private void publishReadings(int count) {
    for (int index = 0; index < count; index++) {
      device.publishReading();
    }
  }

  private void advanceSeconds(int count) {
    for (int second = 0; second < count; second++) {
      device.advanceTime(1_000);
    }
  }

  private void reply(MqttMessageType type, int packetId) {
    channel.writeInbound(MqttPackets.createReply(type, packetId));
  }

  /** Delivers, on device 0's topic, the first command of {@code targetDevice}. */
  private void deliverCommand(int targetDevice, int packetId) {
    String topic = "devices/" + context.task().plan().getDeviceId(0) + "/commands";
    byte[] payload = context.commandCodec().encode(targetDevice, 0);
    channel.writeInbound(MqttPackets.createPublish(topic, 2, packetId, false, payload));
  }

  private List<FindingKind> getFaults() {
    return context.task().findings().toList().stream().map(Finding::fault).toList();
  }

  /** Returns the packets that the device wrote, as "TYPE packetId #sequence DUP". */
  private List<String> readPackets() {
    List<String> packets = new ArrayList<>();
    for (MqttMessage packet = channel.readOutbound();
        packet != null;
        packet = channel.readOutbound()) {
      MqttMessageType type = packet.fixedHeader().messageType();
      packets.add(
          switch (type) {
            case PUBLISH -> describePublish((MqttPublishMessage) packet);
            case PUBACK, PUBREC, PUBREL, PUBCOMP -> type + " " + MqttPackets.getPacketId(packet);
            default -> type.toString();
          });
    }
    return packets;
  }

  private String describePublish(MqttPublishMessage packet) {
    return "PUBLISH %d #%d%s"
        .formatted(
            packet.variableHeader().packetId(),
            context.readingCodec().getSequence(ByteBufUtil.getBytes(packet.payload())),
            packet.fixedHeader().isDup() ? " DUP" : "");
  }
}
