package io.onelog.bench.device;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Chooses MQTT addresses for the devices of one event loop, as a TCP load balancer with passive
 * health checks does: at random, but avoiding an address for a second after a failed attempt, and
 * for ten after a timeout.
 */
final class LoadBalancer {
  private static final long EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TIMEOUT_EXCLUSION_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_DRAWS = 32;

  private final List<String> addresses;
  private final Map<String, Long> exclusionEndNanos = new HashMap<>();

  LoadBalancer(List<String> addresses) {
    this.addresses = addresses;
  }

  String chooseAddress() {
    for (int draw = 1; ; draw++) {
      String address = addresses.get(ThreadLocalRandom.current().nextInt(addresses.size()));
      Long endNanos = exclusionEndNanos.get(address);
      if (endNanos == null || System.nanoTime() - endNanos > 0 || draw == MAX_DRAWS) {
        return address;
      }
    }
  }

  void recordClosure(MqttClientConnection connection, boolean wasEstablished) {
    if (connection.hasTimedOut() || !wasEstablished) {
      long durationNanos = connection.hasTimedOut() ? TIMEOUT_EXCLUSION_NANOS : EXCLUSION_NANOS;
      exclusionEndNanos.put(connection.getAddress(), System.nanoTime() + durationNanos);
    }
  }
}
