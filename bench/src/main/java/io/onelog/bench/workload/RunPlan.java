package io.onelog.bench.workload;

import java.util.List;

/**
 * Everything that the workers of one run share.
 *
 * @param runId random; makes the client ids, keys, groups and payloads of the run unique, so that
 *     runs on the same cluster do not affect each other's audit
 * @param mqttAddresses {@code HOST:PORT} of each MQTT listener
 * @param kafkaAddresses {@code HOST:PORT} of each Kafka bootstrap server
 */
public record RunPlan(
    int runId, Workload workload, List<String> mqttAddresses, List<String> kafkaAddresses) {
  public static final String READINGS_TOPIC = "readings";
  public static final String COMMANDS_TOPIC = "commands";
  private static final double COMMAND_ZIPF_EXPONENT = 1;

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
    return new Schedule(
        workload, workload.rate(), workload.zipfExponent(), workload.burstWindowMs(), runId);
  }

  public Schedule createCommandSchedule() {
    return new Schedule(workload, workload.commandRate(), COMMAND_ZIPF_EXPONENT, 0, ~runId);
  }

  public PayloadCodec createReadingCodec() {
    return new PayloadCodec(runId, workload.payloadBytes());
  }

  public PayloadCodec createCommandCodec() {
    return new PayloadCodec(~runId, workload.commandBytes());
  }
}
