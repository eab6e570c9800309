package io.onelog.bench.workload;

import static io.onelog.core.Ranges.checkMinimum;
import static io.onelog.core.Ranges.checkRange;

import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The validated parameters of a run. Each component is described by the command-line option that
 * its validation message names. Rates are messages per second over all devices.
 */
public record Workload(
    WorkloadKind kind,
    int deviceCount,
    int offlineDeviceCount,
    int rate,
    double zipfExponent,
    int burstWindowMs,
    int warmupSeconds,
    int rampSeconds,
    int durationSeconds,
    PayloadFormat payloadFormat,
    int payloadBytes,
    int qos0Percent,
    int qos2Percent,
    int maxInFlight,
    int keepAliveSeconds,
    int responseTimeoutSeconds,
    int reconnectWindowMs,
    boolean reconnectStorm,
    boolean timesByConnection,
    boolean spansSites,
    boolean keepsSessions,
    int commandRate,
    int commandBytes,
    int commandExpirySeconds,
    int dispatcherCount,
    boolean broadcast,
    EventMode events,
    boolean mqttSubscriber,
    int groupCount,
    int consumersPerGroup,
    int fetchMinBytes,
    int scannerCount,
    long retentionBytes,
    Map<String, String> topicSettings,
    int producerCount,
    int lingerMs,
    int batchBytes,
    GeneratorMode generator) {
  /** The offset between the clocks of two machines that the audit of an expiry allows for. */
  public static final long CLOCK_TOLERANCE_MS = 500;

  private static final int MAX_PAYLOAD_BYTES = 16 << 20;
  private static final int MAX_SECONDS = 7 * 24 * 3600;

  /** Throws {@link IllegalArgumentException}, naming the option, if a value is out of range. */
  public Workload {
    checkRange("--devices", deviceCount, 1, 100_000_000);
    checkRange(
        "--offline-devices", offlineDeviceCount, 0, kind == WorkloadKind.STREAM ? 0 : 100_000_000);
    checkRange("--rate", rate, 0, 100_000_000);
    if (!(zipfExponent >= 0 && zipfExponent <= 2)) {
      throw new IllegalArgumentException("--zipf-exponent=" + zipfExponent + " is outside 0..2");
    }
    checkRange("--burst-window-ms", burstWindowMs, 0, Integer.MAX_VALUE);
    checkRange("--warmup", warmupSeconds, 0, MAX_SECONDS);
    checkRange("--ramp", rampSeconds, 0, warmupSeconds);
    checkRange("--duration", durationSeconds, 1, MAX_SECONDS);
    checkRange("--payload-bytes", payloadBytes, RandomPayloadCodec.HEADER_BYTES, MAX_PAYLOAD_BYTES);
    checkRange("--qos0-percent", qos0Percent, 0, 100);
    checkRange("--qos2-percent", qos2Percent, 0, 100 - qos0Percent);
    checkRange("--max-in-flight", maxInFlight, 1, 65_534);
    checkRange("--keep-alive", keepAliveSeconds, 1, 65_535);
    checkRange("--response-timeout", responseTimeoutSeconds, 0, MAX_SECONDS);
    checkRange("--reconnect-window-ms", reconnectWindowMs, 0, 3_600_000);
    checkRange("--command-rate", commandRate, 0, kind == WorkloadKind.STREAM ? 0 : 10_000_000);
    checkRange("--command-bytes", commandBytes, RandomPayloadCodec.HEADER_BYTES, MAX_PAYLOAD_BYTES);
    checkRange("--command-expiry", commandExpirySeconds, 0, MAX_SECONDS);
    checkRange("--dispatchers", dispatcherCount, 1, broadcast ? 1 : Math.min(1_000, deviceCount));
    checkRange("--groups", groupCount, 0, 1_000);
    checkRange("--consumers-per-group", consumersPerGroup, 1, 1_000);
    checkRange("--fetch-min-bytes", fetchMinBytes, 1, Integer.MAX_VALUE);
    checkRange("--scanners", scannerCount, 0, 1_000);
    checkMinimum("--retention-bytes", retentionBytes, 0);
    checkRange("--producers", producerCount, 1, 1_000);
    checkRange("--linger-ms", lingerMs, 0, 60_000);
    checkRange("--batch-bytes", batchBytes, 0, MAX_PAYLOAD_BYTES);
  }

  public boolean hasDevices() {
    return kind != WorkloadKind.STREAM;
  }

  /** Returns whether any client reads the readings topic. */
  public boolean hasReaders() {
    return groupCount > 0 || scannerCount > 0;
  }

  /** Returns the indexes of the devices that subscribe before the run and then stay offline. */
  public DeviceRange getOfflineDevices() {
    return new DeviceRange(deviceCount, deviceCount + offlineDeviceCount);
  }

  public boolean hasExpiringCommands() {
    return commandExpirySeconds > 0;
  }

  /** Returns the elapsed time at which a command expires that is due at {@code dueNanos}. */
  public long getCommandDeadlineNanos(long dueNanos) {
    return dueNanos + TimeUnit.SECONDS.toNanos(commandExpirySeconds);
  }

  /** Returns the elapsed time at which the warm-up ends. */
  public long getWarmupNanos() {
    return TimeUnit.SECONDS.toNanos(warmupSeconds);
  }

  /** Returns the elapsed time from which no message is scheduled. */
  public long getEndNanos() {
    return getWarmupNanos() + TimeUnit.SECONDS.toNanos(durationSeconds);
  }

  /**
   * Returns the QoS of {@code device}. Levels are interleaved by rank, so that their shares of the
   * readings match their shares of the devices.
   */
  public int getQos(int device) {
    int percentile = Schedule.getRank(device, deviceCount) % 100 * 61 % 100;
    if (percentile < qos0Percent) {
      return 0;
    }
    return percentile < 100 - qos2Percent ? 1 : 2;
  }

  /** Returns true for half of the devices, independently of their QoS and rate. */
  public boolean usesMqtt5(int device) {
    return Integer.bitCount(Schedule.getRank(device, deviceCount)) % 2 == 0;
  }
}
