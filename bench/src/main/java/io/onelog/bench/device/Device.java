package io.onelog.bench.device;

import io.netty.handler.codec.mqtt.MqttConnAckVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.metrics.Metrics;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A device with a persistent session. It reconnects until it is stopped. */
final class Device implements MqttClientConnection.Listener {
  private static final long MIN_RETRY_WINDOW_MS = 100;
  private static final long MAX_RETRY_WINDOW_MS = 4_000;

  private final LoopContext context;
  private final Metrics metrics;
  private final int index;
  private final ReadingPublisher publisher;
  private final CommandReceiver receiver;
  private @Nullable MqttClientConnection connection;
  private @Nullable Runnable onFirstSubscription;
  private boolean hasSession;
  private boolean subscribed;
  private boolean stopped;
  private long retryWindowMs = MIN_RETRY_WINDOW_MS;
  private int disconnectCount;

  Device(LoopContext context, int index) {
    this.context = context;
    this.metrics = context.task().metrics();
    this.index = index;
    this.publisher = new ReadingPublisher(context, index);
    this.receiver = new CommandReceiver(context, index);
  }

  /** Connects and subscribes, and then runs {@code onReady} once. */
  void start(Runnable onReady) {
    onFirstSubscription = onReady;
    connect();
  }

  /** Publishes the next reading, at once if the connection and the window allow it. */
  void publishReading() {
    publisher.addDueReading();
    sendPending();
  }

  void advanceTime(int elapsedMs) {
    if (connection != null) {
      // Any packet ends the connection's wait, also one that does not answer the open exchange.
      if (publisher.isAwaitingReply() && isConnected()) {
        connection.expectResponse();
      }
      connection.advanceTime(elapsedMs);
    }
  }

  /** Returns whether the device is connected and has no open exchange. */
  boolean isDrained() {
    return isConnected() && publisher.isDrained() && receiver.isDrained();
  }

  boolean isConnected() {
    return connection != null && connection.isEstablished();
  }

  /** Disconnects permanently and stores the device's counts in its loop's ledger. */
  void stop() {
    stopped = true;
    SendLedger ledger = context.readings();
    int ledgerIndex = index - ledger.devices().start();
    publisher.fillLedger(ledger, ledgerIndex);
    ledger.disconnectCounts()[ledgerIndex] = disconnectCount;
    if (connection != null) {
      connection.disconnect();
    }
  }

  @Override
  public void onConnected(MqttClientConnection established, MqttConnAckVariableHeader connAck) {
    metrics.increment(Counter.CONNECTS);
    context.storm().recordConnect(index);
    retryWindowMs = MIN_RETRY_WINDOW_MS;
    // Before the first CONNACK either flag is right: an interrupted attempt may have succeeded.
    if (hasSession && connAck.isSessionPresent()) {
      metrics.increment(Counter.SESSIONS_RESUMED);
    } else if (hasSession) {
      reportFault(FindingKind.SESSION_LOST, "address=" + established.getAddress());
      subscribed = false;
      receiver.discardSession();
    }
    hasSession = true;
    receiver.recordConnection(established);
    if (!subscribed) {
      receiver.subscribe(established);
    }
    publisher.resume(
        established,
        MqttPackets.getIntegerProperty(
            connAck.properties(), MqttProperties.RECEIVE_MAXIMUM, Integer.MAX_VALUE));
  }

  @Override
  public void onPacket(MqttClientConnection source, MqttMessage packet) {
    if (stopped) {
      return;
    }
    MqttMessageType type = packet.fixedHeader().messageType();
    switch (type) {
      case PUBACK, PUBREC, PUBCOMP ->
          publisher.handleReply(
              source, type, MqttPackets.getPacketId(packet), MqttPackets.getReasonCode(packet));
      case PUBLISH -> receiver.handlePublish(source, (MqttPublishMessage) packet);
      case PUBREL -> receiver.handleRelease(source, MqttPackets.getPacketId(packet));
      case SUBACK -> completeSubscription((MqttSubAckMessage) packet);
      default -> source.failProtocol("device=" + index + " got unexpected " + type);
    }
  }

  @Override
  public void onWritable() {
    sendPending();
  }

  @Override
  public void onClosed(boolean wasEstablished) {
    if (connection != null) {
      context.balancer().recordClosure(connection, wasEstablished);
    }
    connection = null;
    if (stopped) {
      return;
    }
    long windowMs;
    if (wasEstablished) {
      disconnectCount++;
      context.storm().recordDisconnect(index);
      metrics.increment(Counter.DISCONNECTS);
      windowMs = context.task().plan().workload().reconnectWindowMs();
    } else {
      metrics.increment(Counter.CONNECT_FAILURES);
      windowMs = retryWindowMs;
      retryWindowMs = Math.min(2 * retryWindowMs, MAX_RETRY_WINDOW_MS);
    }
    long delayNanos =
        ThreadLocalRandom.current().nextLong(TimeUnit.MILLISECONDS.toNanos(windowMs) + 1);
    context.reconnects().scheduleConnect(delayNanos, this::connect);
  }

  private void connect() {
    if (!stopped) {
      connection = context.openConnection(index, true, this);
      if (!hasSession) {
        connection.suspendResponseTimeout();
      }
    }
  }

  private void sendPending() {
    MqttClientConnection current = connection;
    if (current != null && current.isEstablished() && !stopped) {
      publisher.writePending(current);
      current.flush();
    }
  }

  private void completeSubscription(MqttSubAckMessage subAck) {
    if (subAck.payload().reasonCodes().stream().anyMatch(MqttPackets::isFailure)) {
      reportFault(FindingKind.REFUSED, "SUBACK reasonCodes=" + subAck.payload().reasonCodes());
    }
    subscribed = true;
    Runnable callback = onFirstSubscription;
    if (callback != null) {
      onFirstSubscription = null;
      metrics.increment(Counter.DEVICES_SUBSCRIBED);
      callback.run();
    }
  }

  private void reportFault(FindingKind fault, String details) {
    context.task().findings().add(Findings.DEVICES, fault, 1, "device=" + index + " " + details);
  }
}
