package io.onelog.bench.device;

import io.netty.handler.codec.mqtt.MqttMessageType;
import io.onelog.bench.audit.FindingKind;
import io.onelog.bench.audit.Findings;
import io.onelog.bench.audit.Ledgers.SendLedger;
import io.onelog.bench.metrics.Counter;
import io.onelog.bench.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The sender's half of one device's session. It outlives connections.
 *
 * <pre>
 * 0 ... completed ... | windowStart ... in flight ... | sentCount ... backlog ... | dueCount
 * </pre>
 *
 * <p>Reading {@code sequence} uses packet id {@code sequence % maxInFlight + 1}. An id is thus
 * reused as soon as it is free, which exposes a broker that forgets a release.
 */
final class ReadingPublisher {
  /** The stall path of readings that were due before their connection was established. */
  private static final String RECONNECT_PATH = "reconnecting";

  private enum State {
    COMPLETE,
    AWAITING_ACKNOWLEDGMENT,
    AWAITING_PUBCOMP
  }

  private final LoopContext context;
  private final int device;
  private final int qos;
  private final String topic;
  private final State[] states;
  private int windowStart;
  private int sentCount;
  private int dueCount;
  private int nextOnConnection;
  private int dueCountAtConnect;
  private int inFlightLimit;
  private int firstRefused = Integer.MAX_VALUE;
  private int retransmissionCount;
  private long lastAcknowledgmentNanos;

  ReadingPublisher(LoopContext context, int device) {
    var plan = context.task().plan();
    this.context = context;
    this.device = device;
    this.qos = plan.workload().getQos(device);
    this.topic = "devices/" + plan.getDeviceId(device) + "/readings";
    this.states = new State[plan.workload().maxInFlight()];
  }

  void addDueReading() {
    dueCount++;
  }

  boolean isDrained() {
    return windowStart == dueCount;
  }

  boolean isAwaitingReply() {
    return windowStart < nextOnConnection;
  }

  /** Resends the open exchanges in their original order, within the broker's Receive Maximum. */
  void resume(MqttClientConnection connection, int receiveMaximum) {
    inFlightLimit = Math.min(states.length, receiveMaximum);
    nextOnConnection = windowStart;
    dueCountAtConnect = dueCount;
    writePending(connection);
  }

  /** Writes as many due readings as the window and the socket accept, without flushing. */
  void writePending(MqttClientConnection connection) {
    while (nextOnConnection < dueCount
        && nextOnConnection - windowStart < inFlightLimit
        && connection.isWritable()) {
      int sequence = nextOnConnection++;
      if (sequence == sentCount) {
        writeNewReading(connection, sequence);
      } else if (getState(sequence) == State.AWAITING_PUBCOMP) {
        connection.write(MqttPackets.createReply(MqttMessageType.PUBREL, getPacketId(sequence)));
      } else if (getState(sequence) == State.AWAITING_ACKNOWLEDGMENT) {
        retransmissionCount++;
        context.task().metrics().increment(Counter.RETRANSMISSIONS);
        writePublish(connection, sequence, true);
      }
    }
  }

  /** Handles a PUBACK, PUBREC or PUBCOMP. */
  void handleReply(
      MqttClientConnection connection, MqttMessageType type, int packetId, int reasonCode) {
    int sequence = windowStart + Math.floorMod(packetId - 1 - windowStart, states.length);
    if (packetId > states.length
        || sequence >= nextOnConnection
        || type != getExpectedReply(sequence)) {
      connection.failProtocol("device=" + device + " got unsolicited " + type + " id=" + packetId);
      return;
    }
    setState(sequence, State.COMPLETE);
    // PUBCOMP's only failure code, Packet Identifier Not Found, is normal after a resent PUBREL.
    if (type != MqttMessageType.PUBCOMP) {
      if (MqttPackets.isFailure(reasonCode)) {
        recordRefusal(sequence, reasonCode);
      } else {
        recordAcknowledgment(connection, sequence);
        if (type == MqttMessageType.PUBREC) {
          setState(sequence, State.AWAITING_PUBCOMP);
          connection.write(MqttPackets.createReply(MqttMessageType.PUBREL, packetId));
        }
      }
    }
    while (windowStart < nextOnConnection && getState(windowStart) == State.COMPLETE) {
      windowStart++;
    }
    writePending(connection);
  }

  /** Stores this device's counts at {@code index} of {@code ledger}. */
  void fillLedger(SendLedger ledger, int index) {
    int acknowledgedCount = windowStart;
    while (acknowledgedCount < sentCount
        && getState(acknowledgedCount) != State.AWAITING_ACKNOWLEDGMENT) {
      acknowledgedCount++;
    }
    ledger.sentCounts()[index] = sentCount;
    ledger.acknowledgedCounts()[index] = Math.min(acknowledgedCount, firstRefused);
    ledger.retransmissionCounts()[index] = retransmissionCount;
  }

  private void writeNewReading(MqttClientConnection connection, int sequence) {
    sentCount++;
    if (qos == 0) {
      windowStart++;
      context.task().metrics().increment(Counter.READINGS_ACKNOWLEDGED);
    } else {
      setState(sequence, State.AWAITING_ACKNOWLEDGMENT);
    }
    writePublish(connection, sequence, false);
  }

  private void writePublish(MqttClientConnection connection, int sequence, boolean dup) {
    byte[] payload = context.readingCodec().encode(device, sequence);
    connection.write(MqttPackets.createPublish(topic, qos, getPacketId(sequence), dup, payload));
    if (qos > 0) {
      connection.expectResponse();
    }
  }

  private void recordAcknowledgment(MqttClientConnection connection, int sequence) {
    TaskContext task = context.task();
    long nowNanos = task.clock().getElapsedNanos();
    long dueNanos = task.readingSchedule().getDueNanos(device, sequence);
    String path = sequence < dueCountAtConnect ? RECONNECT_PATH : connection.getAddress();
    context.acknowledgmentLatency().recordLatency(dueNanos, nowNanos);
    context.storm().recordAcknowledgment(device, dueNanos, nowNanos);
    task.metrics().recordStall(path, dueNanos, lastAcknowledgmentNanos, nowNanos);
    task.metrics().increment(Counter.READINGS_ACKNOWLEDGED);
    lastAcknowledgmentNanos = nowNanos;
  }

  private void recordRefusal(int sequence, int reasonCode) {
    firstRefused = Math.min(firstRefused, sequence);
    String example =
        "device=%d sequence=%d reasonCode=0x%x".formatted(device, sequence, reasonCode);
    context.task().findings().add(Findings.READINGS, FindingKind.REFUSED, 1, example);
  }

  private @Nullable MqttMessageType getExpectedReply(int sequence) {
    return switch (getState(sequence)) {
      case AWAITING_ACKNOWLEDGMENT -> qos == 1 ? MqttMessageType.PUBACK : MqttMessageType.PUBREC;
      case AWAITING_PUBCOMP -> MqttMessageType.PUBCOMP;
      case COMPLETE -> null;
    };
  }

  private int getPacketId(int sequence) {
    return sequence % states.length + 1;
  }

  private State getState(int sequence) {
    return states[sequence % states.length];
  }

  private void setState(int sequence, State state) {
    states[sequence % states.length] = state;
  }
}
