package io.onelog.bench;

import static java.util.Objects.requireNonNullElse;

import io.onelog.bench.workload.EventMode;
import io.onelog.bench.workload.GeneratorMode;
import io.onelog.bench.workload.PayloadFormat;
import io.onelog.bench.workload.Workload;
import io.onelog.bench.workload.WorkloadKind;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides of a standard workload. Each setter corresponds to a command-line option. */
public final class WorkloadOptions {
  private static final int KEEP_ALIVE_SECONDS = 60;

  /** Above the longest period, so that a reading makes a PINGREQ unnecessary. */
  private static final int GRID_KEEP_ALIVE_SECONDS = 120;

  private static final int GRID_RESPONSE_TIMEOUT_SECONDS = 3;
  private static final int GRID_COMMAND_EXPIRY_SECONDS = 8;
  private static final int GRID_COMMANDS_PER_DISPATCHER = 25_000;
  private static final int GRID_MIN_DISPATCHERS = 2;

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description =
          "Multiplies the default numbers of devices, readings and commands. Default: ${DEFAULT-VALUE}.")
  private double scale = 1;

  @Option(
      names = "--devices",
      paramLabel = "N",
      description =
          "Devices, or keys for stream. Default: 36,000; fleet: 2,000,000; grid: 10,000,000.")
  private @Nullable Integer deviceCount;

  @Option(
      names = "--offline-devices",
      paramLabel = "N",
      description =
          "Further devices, which subscribe before the run and then stay offline. Default: ${DEFAULT-VALUE}.")
  private int offlineDeviceCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Readings per second in total. Default: 200,000; dense: 100,000; a fleet or grid keeps the period of each device.")
  private @Nullable Integer rate;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Length of the measurement. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds = 60;

  @Option(
      names = "--warmup",
      paramLabel = "SECONDS",
      description =
          "Load before the measurement; audited but not timed. Default: ${DEFAULT-VALUE}.")
  private int warmupSeconds = 10;

  @Option(
      names = "--ramp",
      paramLabel = "SECONDS",
      description =
          "The first part of the warm-up, in which rates rise linearly from 0, so that code that"
              + " is not yet compiled builds no backlog. Default: ${DEFAULT-VALUE}.")
  private int rampSeconds;

  @Option(
      names = "--payload",
      paramLabel = "FORMAT",
      description =
          "random: incompressible readings. json: a meter's values in about 400 bytes. Default: random; fleet-json: json.")
  private @Nullable PayloadFormat payloadFormat;

  @Option(
      names = "--payload-bytes",
      paramLabel = "N",
      description = "Size of a random reading. Default: ${DEFAULT-VALUE}.")
  private int payloadBytes = 400;

  @Option(
      names = "--qos0-percent",
      paramLabel = "N",
      description = "Share of devices at QoS 0. Default: ${DEFAULT-VALUE}.")
  private int qos0Percent;

  @Option(
      names = "--qos2-percent",
      paramLabel = "N",
      description =
          "Share of devices at QoS 2; the rest use QoS 1. Default: 20; fleet-exactly-once: 100.")
  private @Nullable Integer qos2Percent;

  @Option(
      names = "--max-in-flight",
      paramLabel = "N",
      description = "Open publishes per device. Default: 16; fleet: 1.")
  private @Nullable Integer maxInFlight;

  @Option(
      names = "--zipf-exponent",
      paramLabel = "S",
      description = "Skew of the rates of devices or keys. Default: 0.5; fleet: 0; stream: 1.")
  private @Nullable Double zipfExponent;

  @Option(
      names = "--burst-window-ms",
      paramLabel = "MS",
      description =
          "If positive, every device publishes in the first MS of its period, as clock-aligned devices do. Default: ${DEFAULT-VALUE}.")
  private int burstWindowMs;

  @Option(
      names = "--keep-alive",
      paramLabel = "SECONDS",
      description = "MQTT keep-alive interval. Default: 60; grid: 120.")
  private @Nullable Integer keepAliveSeconds;

  @Option(
      names = "--response-timeout",
      paramLabel = "SECONDS",
      description =
          "A device closes a connection that answers no CONNECT, PUBLISH or PINGREQ for this long."
              + " Default: 30 for CONNECT and PINGREQ, and none for PUBLISH; grid: 3.")
  private @Nullable Integer responseTimeoutSeconds;

  @Option(
      names = "--reconnect-window-ms",
      paramLabel = "MS",
      description =
          "A disconnected device first retries at a random time in this window. Default: ${DEFAULT-VALUE}.")
  private int reconnectWindowMs = 1_000;

  @Option(
      names = "--reconnect-storm",
      description =
          "Devices set wills, and those that lose a connection are timed apart from the others.")
  private boolean reconnectStorm;

  @Option(
      names = "--time-by-connection",
      description =
          "Also time the messages during which their device stayed connected, and apply the gates to those.")
  private boolean timesByConnection;

  @Option(
      names = "--across-sites",
      description = "The cluster spans sites, so the gate of acknowledgments is 100 ms.")
  private boolean spansSites;

  @Option(
      names = "--keep-sessions",
      description = "Do not delete the devices' sessions at the end, as for a temporary cluster.")
  private boolean keepsSessions;

  @Option(
      names = "--command-rate",
      paramLabel = "N",
      description =
          "Commands per second in total. Default: 2,000; stream: 0; grid: one per 80 devices.")
  private @Nullable Integer commandRate;

  @Option(
      names = "--command-bytes",
      paramLabel = "N",
      description = "Size of a command. Default: ${DEFAULT-VALUE}.")
  private int commandBytes = 128;

  @Option(
      names = "--command-expiry",
      paramLabel = "SECONDS",
      description =
          "If positive, a command expires this long after it is due. Default: 0; grid: 8.")
  private @Nullable Integer commandExpirySeconds;

  @Option(
      names = "--dispatchers",
      paramLabel = "N",
      description =
          "Producers that share the commands. Default: 1; grid: one per 25,000 commands/s, and at least 2.")
  private @Nullable Integer dispatcherCount;

  @Option(
      names = "--broadcast",
      description = "Each command is one message on a topic to which every device subscribes.")
  private boolean broadcast;

  @Option(
      names = "--events",
      paramLabel = "MODE",
      description =
          "on or off: sets the event streams. keep: audits the outcomes if the broker reports them. Default: ${DEFAULT-VALUE}.")
  private EventMode events = EventMode.KEEP;

  @Option(
      names = "--mqtt-subscriber",
      description = "One MQTT connection also reads every reading, at QoS 1.")
  private boolean mqttSubscriber;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Consumer groups that read every reading. Default: ${DEFAULT-VALUE}.")
  private int groupCount = 5;

  @Option(
      names = "--consumers-per-group",
      paramLabel = "N",
      description = "Members of each group. Default: ${DEFAULT-VALUE}.")
  private int consumersPerGroup = 1;

  @Option(
      names = "--fetch-min-bytes",
      paramLabel = "N",
      description = "The fetch.min.bytes of consumers. Default: ${DEFAULT-VALUE}.")
  private int fetchMinBytes = 1;

  @Option(
      names = "--scanners",
      paramLabel = "N",
      description =
          "Consumers that read the records of earlier runs repeatedly, as fast as they can, during the measurement. Default: ${DEFAULT-VALUE}.")
  private int scannerCount;

  @Option(
      names = "--retention-bytes",
      paramLabel = "N",
      description =
          "If positive, set as retention.bytes of the readings topic. Default: ${DEFAULT-VALUE}.")
  private long retentionBytes;

  @Option(
      names = "--topic-setting",
      paramLabel = "NAME=VALUE",
      description = "A setting of the readings topic, such as compression.type=zstd. Repeatable.")
  private Map<String, String> topicSettings = new TreeMap<>();

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Producers of the stream workload. Default: ${DEFAULT-VALUE}.")
  private int producerCount = 4;

  @Option(
      names = "--linger-ms",
      paramLabel = "MS",
      description = "The linger.ms of producers and dispatch. Default: ${DEFAULT-VALUE}.")
  private int lingerMs = 5;

  @Option(
      names = "--batch-bytes",
      paramLabel = "N",
      description = "The batch.size of producers and dispatch. Default: ${DEFAULT-VALUE}.")
  private int batchBytes = 131_072;

  @Option(
      names = "--generator",
      paramLabel = "MODE",
      description =
          "poll: busy devices read their sockets on a timer. epoll: they sleep until a packet arrives. Default: ${DEFAULT-VALUE}.")
  private GeneratorMode generator = GeneratorMode.POLL;

  public WorkloadOptions setDeviceCount(int deviceCount) {
    this.deviceCount = deviceCount;
    return this;
  }

  public WorkloadOptions setRate(int rate) {
    this.rate = rate;
    return this;
  }

  public WorkloadOptions setDurationSeconds(int durationSeconds) {
    this.durationSeconds = durationSeconds;
    return this;
  }

  public WorkloadOptions setWarmupSeconds(int warmupSeconds) {
    this.warmupSeconds = warmupSeconds;
    return this;
  }

  public WorkloadOptions setPayloadFormat(PayloadFormat payloadFormat) {
    this.payloadFormat = payloadFormat;
    return this;
  }

  public WorkloadOptions setPayloadBytes(int payloadBytes) {
    this.payloadBytes = payloadBytes;
    return this;
  }

  public WorkloadOptions setQos2Percent(int qos2Percent) {
    this.qos2Percent = qos2Percent;
    return this;
  }

  public WorkloadOptions setCommandRate(int commandRate) {
    this.commandRate = commandRate;
    return this;
  }

  void setSpansSites() {
    spansSites = true;
  }

  void setKeepsSessions() {
    keepsSessions = true;
  }

  void setTimesByConnection() {
    timesByConnection = true;
  }

  public WorkloadOptions setGroupCount(int groupCount) {
    this.groupCount = groupCount;
    return this;
  }

  public WorkloadOptions setConsumersPerGroup(int consumersPerGroup) {
    this.consumersPerGroup = consumersPerGroup;
    return this;
  }

  /**
   * Returns the workload {@code kind} with these overrides.
   *
   * @throws IllegalArgumentException if a value is out of range
   */
  public Workload createWorkload(WorkloadKind kind) {
    WorkloadKind.Defaults defaults = kind.getDefaults();
    if (!(scale > 0 && scale <= 100)) {
      throw new IllegalArgumentException("--scale=" + scale + " must be above 0 and at most 100");
    }
    if (scale != 1 && deviceCount != null) {
      throw new IllegalArgumentException("--scale cannot be combined with --devices");
    }
    int unscaledDevices = requireNonNullElse(deviceCount, defaults.deviceCount());
    int devices = applyScale(unscaledDevices);
    int commands =
        requireNonNullElse(commandRate, applyScale(kind.getDefaultCommandRate(unscaledDevices)));
    boolean isGrid = kind == WorkloadKind.GRID;
    int defaultDispatchers =
        Math.max(GRID_MIN_DISPATCHERS, Math.ceilDiv(commands, GRID_COMMANDS_PER_DISPATCHER));
    return new Workload(
        kind,
        devices,
        offlineDeviceCount,
        requireNonNullElse(rate, applyScale(kind.getDefaultRate(unscaledDevices))),
        requireNonNullElse(zipfExponent, defaults.zipfExponent()),
        burstWindowMs,
        warmupSeconds,
        rampSeconds,
        durationSeconds,
        requireNonNullElse(
            payloadFormat,
            kind == WorkloadKind.FLEET_JSON ? PayloadFormat.JSON : PayloadFormat.RANDOM),
        payloadBytes,
        qos0Percent,
        requireNonNullElse(qos2Percent, Math.min(defaults.qos2Percent(), 100 - qos0Percent)),
        requireNonNullElse(maxInFlight, defaults.maxInFlight()),
        requireNonNullElse(keepAliveSeconds, isGrid ? GRID_KEEP_ALIVE_SECONDS : KEEP_ALIVE_SECONDS),
        requireNonNullElse(responseTimeoutSeconds, isGrid ? GRID_RESPONSE_TIMEOUT_SECONDS : 0),
        reconnectWindowMs,
        reconnectStorm,
        timesByConnection,
        spansSites,
        keepsSessions,
        commands,
        commandBytes,
        requireNonNullElse(commandExpirySeconds, isGrid ? GRID_COMMAND_EXPIRY_SECONDS : 0),
        requireNonNullElse(
            dispatcherCount, isGrid && !broadcast ? Math.min(defaultDispatchers, devices) : 1),
        broadcast,
        events,
        mqttSubscriber,
        groupCount,
        consumersPerGroup,
        fetchMinBytes,
        scannerCount,
        retentionBytes,
        new TreeMap<>(topicSettings),
        producerCount,
        lingerMs,
        batchBytes,
        generator);
  }

  private int applyScale(int count) {
    return Math.toIntExact(Math.round(count * scale));
  }
}
