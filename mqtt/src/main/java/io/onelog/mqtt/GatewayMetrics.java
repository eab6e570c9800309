package io.onelog.mqtt;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.LatencySampler;
import io.onelog.core.Stage;
import io.onelog.core.StageSampler;
import io.onelog.mqtt.codec.ReasonCode;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The gateway's counters. Instances that share a registry add to the same counters. */
final class GatewayMetrics {
  private static final String PREFIX = "onelog.mqtt.";

  final Counter acceptedConnections;
  final Counter establishedConnections;
  final Counter throttledConnections;
  final Counter pacedConnects;
  final Counter pacedPublishes;

  final Counter refusedPublishes;
  final Counter sentPublishes;
  final Counter deferredPackets;
  final Counter discardedPackets;
  final Counter refusedFilters;
  final Counter unauthorizedPublishes;
  final Counter unauthorizedFilters;
  final Counter pauses;

  /** From the append of a QoS 1 or 2 publish to the news of its commit. */
  final LatencySampler acknowledgmentLatency;

  final StageSampler acknowledgeStage;

  private final MeterRegistry registry;
  private final Counter receivedPublishes;
  private final Map<CloseCause, Counter> closedConnections = new EnumMap<>(CloseCause.class);
  private final Map<ReasonCode, Counter> invalidPackets = new EnumMap<>(ReasonCode.class);

  private final Map<WaitReason, AtomicInteger> waitingConnectionCounts =
      new EnumMap<>(WaitReason.class);
  private int unreportedPublishCount;

  GatewayMetrics(Environment environment) {
    registry = environment.metrics();
    acknowledgmentLatency = new LatencySampler(environment, PREFIX + "acknowledgment.latency");
    acknowledgeStage = new StageSampler(environment, Stage.PUBLISH_ACKNOWLEDGE);
    acceptedConnections = registry.counter(PREFIX + "connections.accepted");
    establishedConnections = registry.counter(PREFIX + "connections.established");
    throttledConnections = registry.counter(PREFIX + "connections.throttled");
    pacedConnects = registry.counter(PREFIX + "pacing.delays", "work", "connects");
    pacedPublishes = registry.counter(PREFIX + "pacing.delays", "work", "publishes");
    receivedPublishes = registry.counter(PREFIX + "publishes.received");
    refusedPublishes = registry.counter(PREFIX + "publishes.refused");
    sentPublishes = registry.counter(PREFIX + "publishes.sent");
    deferredPackets = registry.counter(PREFIX + "packets.deferred");
    discardedPackets = registry.counter(PREFIX + "packets.discarded");
    refusedFilters = registry.counter(PREFIX + "filters.refused");
    unauthorizedPublishes = registry.counter(PREFIX + "publishes.unauthorized");
    unauthorizedFilters = registry.counter(PREFIX + "filters.unauthorized");
    pauses = registry.counter(PREFIX + "pauses");
    for (WaitReason reason : WaitReason.values()) {
      AtomicInteger count = new AtomicInteger();
      waitingConnectionCounts.put(reason, count);
      if (reason != WaitReason.NONE) {
        environment
            .gauges()
            .registerSum(PREFIX + "connections.waiting", count::get, "reason", formatTag(reason));
      }
    }
  }

  void moveWaitingConnection(WaitReason oldReason, WaitReason newReason) {
    requireNonNull(waitingConnectionCounts.get(oldReason)).decrementAndGet();
    requireNonNull(waitingConnectionCounts.get(newReason)).incrementAndGet();
  }

  /** Counts without an atomic instruction. {@link #reportPublishes} makes the count visible. */
  void countReceivedPublish() {
    unreportedPublishCount++;
  }

  void reportPublishes() {
    receivedPublishes.increment(unreportedPublishCount);
    unreportedPublishCount = 0;
  }

  void countClosedConnection(CloseCause cause) {
    closedConnections
        .computeIfAbsent(cause, key -> registerCounter("connections.closed", "cause", key))
        .increment();
  }

  void countInvalidPacket(ReasonCode reason) {
    invalidPackets
        .computeIfAbsent(reason, key -> registerCounter("packets.invalid", "reason", key))
        .increment();
  }

  private Counter registerCounter(String name, String tagName, Enum<?> tagValue) {
    return registry.counter(PREFIX + name, tagName, formatTag(tagValue));
  }

  private static String formatTag(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
