package io.onelog.systemtests.fault.check;

import io.onelog.systemtests.fault.history.Event.Connected;
import io.onelog.systemtests.fault.history.Event.Delivered;
import io.onelog.systemtests.fault.history.History.Entry;
import io.onelog.systemtests.fault.history.MessageId;
import io.onelog.systemtests.fault.history.MessageId.Series;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Checks each device's session and the order and multiplicity of its deliveries. */
final class DeliveryChecker {
  private static final class DeviceState {
    final Set<MessageId> delivered = new HashSet<>();
    final Set<MessageId> deliveredOnConnection = new HashSet<>();
    final Map<Series, Integer> distinctCounts = new HashMap<>();
    boolean hasSession;
  }

  private final FinalLog log;
  private final Violations violations;
  private final Map<String, DeviceState> devices = new HashMap<>();

  DeliveryChecker(FinalLog log, Violations violations) {
    this.log = log;
    this.violations = violations;
  }

  void checkEntry(Entry entry) {
    if (entry.event() instanceof Connected connected) {
      DeviceState device = getDevice(connected.device());
      violations.require(
          connected.isSessionPresent() || !device.hasSession,
          Rule.P4_SESSION_SURVIVES,
          entry,
          "an earlier CONNACK established a session");
      device.hasSession = true;
      device.deliveredOnConnection.clear();
    } else if (entry.event() instanceof Delivered delivered) {
      checkDelivery(entry, getDevice(delivered.device()), delivered.message(), delivered.qos());
    }
  }

  private void checkDelivery(Entry entry, DeviceState device, MessageId message, int qos) {
    violations.require(
        device.deliveredOnConnection.add(message),
        Rule.P6_CONNECTION_GETS_NO_DUPLICATE,
        entry,
        "already delivered on this connection");
    if (device.delivered.add(message)) {
      int index = device.distinctCounts.merge(message.series(), 1, Integer::sum) - 1;
      MessageId expected = log.getMessage(message.series(), index);
      violations.require(
          message.equals(expected), Rule.P2_DELIVERIES_FOLLOW_LOG, entry, "expected %s", expected);
    } else {
      violations.require(qos < 2, Rule.P3_QOS_2_IS_DELIVERED_ONCE, entry, "already delivered");
    }
  }

  private DeviceState getDevice(String id) {
    return devices.computeIfAbsent(id, _ -> new DeviceState());
  }
}
