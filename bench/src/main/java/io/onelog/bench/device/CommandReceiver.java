package io.onelog.bench.device;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.RunPlan;
import io.onelog.bench.workload.Workload;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The receiver's half of one device's session. It outlives connections. */
final class CommandReceiver {
  private static final long CLOCK_TOLERANCE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Workload.CLOCK_TOLERANCE_MS);

  private final LoopContext context;
  private final int device;
  private final String topic;

  /** The ids of QoS 2 commands that were executed and not yet released by PUBREL. */
  private final Set<Integer> heldPacketIds = new HashSet<>();

  /** The address of each connection, by the time of its CONNACK. */
  private final NavigableMap<Long, String> addressesByNanos = new TreeMap<>();

  CommandReceiver(LoopContext context, int device) {
    this.context = context;
    this.device = device;
    this.topic = context.task().plan().getCommandTopic(device);
  }

  void recordConnection(MqttClientConnection connection) {
    // The run's clock is set only after the first connection.
    long connectNanos =
        addressesByNanos.isEmpty() ? Long.MIN_VALUE : context.task().clock().getElapsedNanos();
    addressesByNanos.put(connectNanos, connection.getAddress());
  }

  void subscribe(MqttClientConnection connection) {
    connection.write(MqttPackets.createCommandSubscribe(context.task().plan(), device));
  }

  void handlePublish(MqttClientConnection connection, MqttPublishMessage packet) {
    MqttQoS qos = packet.fixedHeader().qosLevel();
    int packetId = packet.variableHeader().packetId();
    if (qos != MqttQoS.EXACTLY_ONCE || heldPacketIds.add(packetId)) {
      executeCommand(packet);
    }
    if (qos == MqttQoS.EXACTLY_ONCE) {
      connection.write(MqttPackets.createReply(MqttMessageType.PUBREC, packetId));
    } else if (qos == MqttQoS.AT_LEAST_ONCE) {
      connection.write(MqttPackets.createReply(MqttMessageType.PUBACK, packetId));
    }
  }

  void handleRelease(MqttClientConnection connection, int packetId) {
    heldPacketIds.remove(packetId);
    connection.write(MqttPackets.createReply(MqttMessageType.PUBCOMP, packetId));
  }

  boolean isDrained() {
    return heldPacketIds.isEmpty();
  }

  /** Forgets the open exchanges, as a client must after Session Present = 0. */
  void discardSession() {
    heldPacketIds.clear();
  }

  private void executeCommand(MqttPublishMessage packet) {
    TaskContext task = context.task();
    byte[] payload = ByteBufUtil.getBytes(packet.payload());
    String receivedTopic = packet.variableHeader().topicName();
    int expectedDevice = task.plan().workload().broadcast() ? RunPlan.BROADCAST_DEVICE : device;
    if (!context.commandCodec().isValid(payload)
        || context.commandCodec().getDevice(payload) != expectedDevice
        || !receivedTopic.equals(topic)) {
      String example = "device=" + device + " topic=" + receivedTopic + " bytes=" + payload.length;
      task.findings().add(Findings.COMMANDS, FindingKind.CORRUPTED, 1, example);
      return;
    }
    int sequence = context.commandCodec().getSequence(payload);
    if (task.plan().workload().hasExpiringCommands()) {
      checkOmittedCommands(sequence);
    }
    if (context.commands().recordMessage(device, sequence)) {
      long dueNanos = task.commandSchedule().getDueNanos(device, sequence);
      long nowNanos = task.clock().getElapsedNanos();
      context.commandLatency().recordLatency(dueNanos, nowNanos);
      task.metrics()
          .recordCommandWait(
              requireNonNull(addressesByNanos.floorEntry(dueNanos)).getValue(), dueNanos, nowNanos);
      context.storm().recordCommand(device, dueNanos, nowNanos);
      task.metrics().increment(Counter.COMMANDS_RECEIVED);
    }
  }

  /** Reports the commands before {@code sequence} that are missing and have not expired. */
  private void checkOmittedCommands(int sequence) {
    TaskContext task = context.task();
    for (int omitted = context.commands().getNextSequence(device); omitted < sequence; omitted++) {
      long deadlineNanos =
          task.plan()
              .workload()
              .getCommandDeadlineNanos(task.commandSchedule().getDueNanos(device, omitted));
      if (task.clock().getElapsedNanos() < deadlineNanos - CLOCK_TOLERANCE_NANOS) {
        String example = "device=" + device + " sequence=" + omitted + " had not expired";
        task.findings().add(Findings.COMMANDS, FindingKind.LOST, 1, example);
      }
    }
  }
}
