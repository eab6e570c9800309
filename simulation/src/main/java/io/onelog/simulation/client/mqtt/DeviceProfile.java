package io.onelog.simulation.client.mqtt;

import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.Draws;
import io.onelog.simulation.history.ObservedSubscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * How a device behaves.
 *
 * @param isPersistent whether its session, on both sides, outlives its connections
 * @param expirySeconds the session expiry that it asks for over MQTT 5
 * @param usesStatus whether it has a will, and now and then subscribes to those of the others
 * @param publishQos the QoS values from which each publish draws
 * @param publishKeys the keys from which each publish draws
 * @param maxInFlight its own limit on unfinished publishes
 * @param reusesPacketIds whether it takes the lowest free id; otherwise it counts, and soon wraps
 * @param receiveMaximum what it announces over MQTT 5
 * @param filters at most one for each stream
 * @param responseTimeout the silence after which it gives up a connection
 */
public record DeviceProfile(
    boolean isVersion5,
    boolean isPersistent,
    int expirySeconds,
    boolean usesStatus,
    List<Integer> publishQos,
    List<String> publishKeys,
    int maxInFlight,
    boolean reusesPacketIds,
    int receiveMaximum,
    List<ObservedSubscription.Filter> filters,
    Duration responseTimeout) {
  public static final int ONE_DAY_SECONDS = 86_400;

  /** Draws a device that owns {@code key}, or that is a concentrator for all {@code keys}. */
  public static DeviceProfile drawProfile(RandomGenerator random, String key, List<String> keys) {
    List<ObservedSubscription.Filter> filters = new ArrayList<>();
    if (Draws.drawChance(random, 80)) {
      filters.add(
          new ObservedSubscription.Filter(
              ClusterShape.COMMANDS, key, Draws.drawValue(random, 1, 2, 2)));
    }
    boolean isPersistent = Draws.drawChance(random, 80);
    // A member whose session ends may lose a QoS 2 message for the whole group, as MQTT allows.
    if (isPersistent && Draws.drawChance(random, 20)) {
      filters.add(
          new ObservedSubscription.Filter(
              ClusterShape.READINGS, ObservedSubscription.Filter.ANY_KEY, 2, true));
    } else if (Draws.drawChance(random, 30)) {
      String filterKey =
          Draws.drawChance(random, 70)
              ? ObservedSubscription.Filter.ANY_KEY
              : Draws.drawElement(random, keys);
      filters.add(
          new ObservedSubscription.Filter(
              ClusterShape.READINGS, filterKey, Draws.drawValue(random, 0, 1, 1, 2, 2, 2)));
    }

    return drawProfile(random, key, keys, isPersistent, filters);
  }

  /**
   * Draws a persistent subscriber of all commands. While several are offline, the filter has a
   * queue.
   */
  public static DeviceProfile drawBroadcastProfile(RandomGenerator random, List<String> keys) {
    ObservedSubscription.Filter filter =
        new ObservedSubscription.Filter(
            ClusterShape.COMMANDS,
            ObservedSubscription.Filter.ANY_KEY,
            Draws.drawValue(random, 1, 2, 2));
    return drawProfile(random, keys.getFirst(), keys, true, List.of(filter));
  }

  private static DeviceProfile drawProfile(
      RandomGenerator random,
      String key,
      List<String> keys,
      boolean isPersistent,
      List<ObservedSubscription.Filter> filters) {
    return new DeviceProfile(
        random.nextBoolean(),
        isPersistent,
        isPersistent ? ONE_DAY_SECONDS : Draws.drawValue(random, 0, 1, ONE_DAY_SECONDS),
        Draws.drawChance(random, 40),
        Draws.drawElement(random, List.of(List.of(2), List.of(2), List.of(1), List.of(0, 1, 2))),
        Draws.drawChance(random, 30) ? keys : List.of(key),
        Draws.drawValue(random, 1, 3, 20),
        Draws.drawChance(random, 70),
        Draws.drawValue(random, 1, 5, 65_535),
        filters,
        Duration.ofMillis(Draws.drawValue(random, 500, 1_500, 5_000)));
  }
}
