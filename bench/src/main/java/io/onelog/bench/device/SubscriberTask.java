package io.onelog.bench.device;

import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers;
import io.onelog.bench.audit.SequenceTracker;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Latency;
import io.onelog.bench.metrics.LatencyRecorder;
import io.onelog.bench.task.LoadTask;
import io.onelog.bench.task.TaskContext;
import io.onelog.bench.workload.ArrivalQueue;
import io.onelog.bench.workload.DeviceRange;
import io.onelog.bench.workload.PayloadCodec;
import io.onelog.bench.workload.RunPlan;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One MQTT connection that reads all readings at QoS 1. Its session ends with the connection, so a
 * disconnect is a fault.
 */
public final class SubscriberTask implements LoadTask {
  private static final String FILTER = "devices/+/readings";

  private final TaskContext context;
  private final EventLoopGroup group;
  private final Connector connector;
  private final MqttClientConnection connection;
  private final PayloadCodec codec;
  private final String topicPrefix;
  private final SequenceTracker readings;
  private final LatencyRecorder latency;
  private final AtomicLong remainingCount;
  private volatile boolean ready;
  private volatile boolean stopped;

  /** Starts to connect and subscribe. */
  public SubscriberTask(TaskContext context) {
    RunPlan plan = context.plan();
    DeviceRange devices = new DeviceRange(0, plan.workload().deviceCount());
    this.context = context;
    this.codec = plan.createReadingCodec();
    this.topicPrefix = "devices/" + plan.getDeviceIdPrefix();
    this.readings = new SequenceTracker(Findings.SUBSCRIBER, devices, context.findings());
    this.latency = context.metrics().createRecorder(Latency.CONSUMER);
    this.remainingCount =
        new AtomicLong(new ArrivalQueue(context.readingSchedule(), devices).getMessageCount());
    this.group =
        new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("bench-subscriber", true),
            TcpConnector.createIoHandlerFactory());
    this.connector = new TcpConnector(context, group.next());
    // The first index after the devices gives a client id of this run that no device uses.
    this.connection =
        new MqttClientConnection(
            context,
            plan.mqttAddresses().getFirst(),
            MqttPackets.createConnect(plan, devices.end(), false),
            new PacketHandler());
    connector.schedule(0, () -> connector.connect(devices.end(), connection));
    connector.schedule(TimeUnit.SECONDS.toNanos(1), this::advanceSecond);
  }

  @Override
  public boolean isReady() {
    return ready;
  }

  @Override
  public void start() {}

  @Override
  public boolean isDrained() {
    return stopped || remainingCount.get() <= 0;
  }

  @Override
  public void stop(Ledgers ledgers) throws InterruptedException {
    stopped = true;
    connector.schedule(0, connection::disconnect);
    ledgers.subscriberReadings().add(group.submit(readings::createLedger).sync().getNow());
  }

  @Override
  public void close() {
    stopped = true;
    group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private void advanceSecond() {
    connection.advanceTime(1_000);
    connector.schedule(TimeUnit.SECONDS.toNanos(1), this::advanceSecond);
  }

  private void auditReading(String topic, byte[] payload) {
    if (!topic.startsWith(topicPrefix)) {
      return;
    }
    if (!codec.isValid(payload)
        || !topic.equals(topicPrefix + codec.getDevice(payload) + "/readings")) {
      reportFault(FindingKind.CORRUPTED, "topic=" + topic + " bytes=" + payload.length);
      return;
    }
    int device = codec.getDevice(payload);
    int sequence = codec.getSequence(payload);
    if (readings.recordMessage(device, sequence)) {
      latency.recordLatency(
          context.readingSchedule().getDueNanos(device, sequence),
          context.clock().getElapsedNanos());
      context.metrics().increment(Counter.READINGS_CONSUMED);
      remainingCount.decrementAndGet();
    }
  }

  private void reportFault(FindingKind fault, String example) {
    context.findings().add(Findings.SUBSCRIBER, fault, 1, example);
  }

  private final class PacketHandler implements MqttClientConnection.Listener {
    @Override
    public void onConnected(MqttClientConnection source, MqttConnAckVariableHeader connAck) {
      source.write(MqttPackets.createSubscribe(FILTER, MqttQoS.AT_LEAST_ONCE.value()));
    }

    @Override
    public void onPacket(MqttClientConnection source, MqttMessage packet) {
      if (packet instanceof MqttPublishMessage publish) {
        auditReading(publish.variableHeader().topicName(), ByteBufUtil.getBytes(publish.payload()));
        if (publish.fixedHeader().qosLevel() != MqttQoS.AT_MOST_ONCE) {
          source.write(
              MqttPackets.createReply(MqttMessageType.PUBACK, publish.variableHeader().packetId()));
        }
      } else if (packet instanceof MqttSubAckMessage subAck
          && subAck.payload().reasonCodes().stream().noneMatch(MqttPackets::isFailure)) {
        ready = true;
      } else {
        source.failProtocol("the subscriber of " + FILTER + " got " + packet);
      }
    }

    @Override
    public void onClosed(boolean wasEstablished) {
      if (!stopped) {
        reportFault(
            FindingKind.SESSION_LOST, "connection closed, wasEstablished=" + wasEstablished);
      }
      ready = true;
      stopped = true;
    }
  }
}
