package io.onelog.bench.workload;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToDoubleFunction;

/**
 * Everything that the workers of one run share.
 *
 * @param runId random; makes the client ids, keys, groups and payloads of the run unique, so that
 *     runs on the same cluster do not affect each other's audit
 * @param mqttAddresses {@code HOST:PORT} of each MQTT listener
 * @param kafkaAddresses {@code HOST:PORT} of each Kafka bootstrap server
 */
public record RunPlan(
    int runId,
    Workload workload,
    List<String> mqttAddresses,
    List<String> kafkaAddresses,
    Credentials credentials,
    KafkaClientSettings kafkaSettings) {
  public static final String READINGS_TOPIC = "readings";
  public static final String COMMANDS_TOPIC = "commands";
  public static final String BROADCASTS_TOPIC = "mqtt";

  /** The device that a broadcast's payload names. */
  public static final int BROADCAST_DEVICE = 0;

  private static final double COMMAND_ZIPF_EXPONENT = 1;

  public RunPlan(
      int runId,
      Workload workload,
      List<String> mqttAddresses,
      List<String> kafkaAddresses,
      Credentials credentials) {
    this(runId, workload, mqttAddresses, kafkaAddresses, credentials, KafkaClientSettings.DEFAULT);
  }

  /** Returns this plan with those of the addresses that are not empty. */
  public RunPlan withAddresses(List<String> mqtt, List<String> kafka) {
    return new RunPlan(
        runId,
        workload,
        mqtt.isEmpty() ? mqttAddresses : mqtt,
        kafka.isEmpty() ? kafkaAddresses : kafka,
        credentials,
        kafkaSettings);
  }

  public String getDeviceIdPrefix() {
    return Integer.toUnsignedString(runId, Character.MAX_RADIX) + "d";
  }

  /** Returns the MQTT client id of {@code device}, which is also its Kafka key. */
  public String getDeviceId(int device) {
    return getDeviceIdPrefix() + device;
  }

  public String getGroupId(int group) {
    return "bench-" + Integer.toUnsignedString(runId, Character.MAX_RADIX) + "-" + group;
  }

  public Schedule createReadingSchedule() {
    long phaseLimitNanos =
        workload.burstWindowMs() == 0
            ? Long.MAX_VALUE
            : TimeUnit.MILLISECONDS.toNanos(workload.burstWindowMs());
    IntToDoubleFunction periods = createZipfPeriods(workload.zipfExponent());
    if (workload.kind() == WorkloadKind.GRID) {
      IntToDoubleFunction skew = periods;
      periods = rank -> findClass(rank).getPeriodSeconds() * skew.applyAsDouble(rank);
    }
    return new Schedule(workload, workload.rate(), periods, phaseLimitNanos, runId);
  }

  /** Returns the Kafka topic to which the dispatcher writes. */
  public String getCommandStream() {
    return workload.broadcast() ? BROADCASTS_TOPIC : COMMANDS_TOPIC;
  }

  /** Returns the MQTT topic on which {@code device} receives commands. */
  public String getCommandTopic(int device) {
    return workload.broadcast()
        ? "broadcasts/" + getDeviceIdPrefix()
        : "devices/" + getDeviceId(device) + "/commands";
  }

  /** Returns the schedule of commands. In a broadcast it is the same for every device. */
  public Schedule createCommandSchedule() {
    if (workload.broadcast()) {
      return new Schedule(
          workload, (long) workload.commandRate() * workload.deviceCount(), _ -> 1, 1, ~runId);
    }
    IntToDoubleFunction periods =
        workload.kind() == WorkloadKind.GRID
            ? rank -> findClass(rank) == DeviceClass.RESERVE_CHARGER ? 1 : Double.POSITIVE_INFINITY
            : createZipfPeriods(COMMAND_ZIPF_EXPONENT);
    return new Schedule(workload, workload.commandRate(), periods, Long.MAX_VALUE, ~runId);
  }

  public PayloadCodec createReadingCodec() {
    return workload.payloadFormat() == PayloadFormat.JSON
        ? new JsonPayloadCodec(runId)
        : new RandomPayloadCodec(runId, workload.payloadBytes());
  }

  public PayloadCodec createCommandCodec() {
    return new RandomPayloadCodec(~runId, workload.commandBytes());
  }

  private DeviceClass findClass(int rank) {
    return DeviceClass.findByRank(rank, workload.deviceCount());
  }

  private static IntToDoubleFunction createZipfPeriods(double exponent) {
    // StrictMath gives every process the same bits.
    return rank -> StrictMath.pow(rank + 1, exponent);
  }
}
