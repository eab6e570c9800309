package io.onelog.simulation;

import static io.onelog.simulation.ScriptedScenario.GATEWAY_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.simulation.client.mqtt.ScriptedDevice;
import io.onelog.testkit.SimulatedHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which commands of a Kafka producer reach a device that returns later. */
class CommandExpiryTest {
  private static final String TOPIC = "orders";
  private static final String FILTER = "$streams/orders/+";
  private static final String EXPIRY = "mqtt.message-expiry=60";

  private final ScriptedScenario scenario = new ScriptedScenario();

  @ParameterizedTest
  @CsvSource({
    "append, -3600, 55, true",
    "append, -57, 55, true",
    "append, 1800, 55, true",
    "append, -57, 61, false",
    "append, 1800, 61, false",
    "timestamp, -30, 25, true",
    "timestamp, -30, 31, false",
    "timestamp, -3600, 0, false",
    "timestamp, 1800, 55, true",
    "timestamp, 1800, 61, false"
  })
  void shouldCountExpiryFromStartThatStreamHasChosen(
      String start, long clockErrorSeconds, long offlineSeconds, boolean isDelivered) {
    createSubscribedTopic(Map.of("mqtt.message.expiry.from", start));

    produceCommand("command", clockErrorSeconds, EXPIRY);

    assertThat(collectCommandsAfter(offlineSeconds)).hasSize(isDelivered ? 1 : 0);
  }

  @Test
  void shouldDeliverCommandOfSlowClockAfterOutage() {
    createSubscribedTopic(Map.of());
    var leader = scenario.cluster.getNodes().get(scenario.kafka.getLeaderId(TOPIC)).getProcess();
    leader.pause();
    scenario.simulator.runFor(Duration.ofSeconds(8));
    leader.resume();
    scenario.simulation.recover();

    produceCommand("command", -90, EXPIRY);

    assertThat(collectCommandsAfter(0)).containsExactly("command");
  }

  @Test
  void shouldApplyDeadlinesAndBackfills() {
    createSubscribedTopic(Map.of("mqtt.message.expiry.seconds", "5"));

    produceCommand("default", 0);
    produceCommand("passed", 0, formatDeadline(-1));
    produceCommand("deadline-first", 0, EXPIRY, formatDeadline(19));
    produceCommand("interval-first", 0, "mqtt.message-expiry=19", formatDeadline(60));
    produceCommand("deadline-ahead", -3600, formatDeadline(25));
    produceCommand("old-backfill", -41, EXPIRY, "onelog.backfill=");
    produceCommand("recent-backfill", -35, EXPIRY, "onelog.backfill=");

    assertThat(collectCommandsAfter(20)).containsExactly("deadline-ahead", "recent-backfill");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "soon", "1800000000000000"})
  void shouldRefuseDeadlineThatIsNotInEpochMilliseconds(String value) {
    createSubscribedTopic(Map.of());

    assertThat(tryProduceCommand("command", 0, "mqtt.expires-at=" + value))
        .isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void shouldKeepDeadlinesOfStoredCommandsWhenSettingChanges() {
    createSubscribedTopic(Map.of());

    produceCommand("from-append", -90, EXPIRY);
    changeExpiryStart("timestamp");
    produceCommand("from-timestamp", -90, EXPIRY);
    changeExpiryStart("append");

    assertThat(collectCommandsAfter(0)).containsExactly("from-append");
    assertThat(readCounter("onelog.stream.expired.arrivals")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldApplyDeadlinesToRetainedCommands(boolean isLate) {
    scenario.kafka.createTopic(TOPIC, 0, Map.of());
    scenario.simulation.recover();
    produceCommand("interval", -3600, EXPIRY, "mqtt.retain=1");
    produceCommand("deadline", -3600, formatDeadline(60), "mqtt.retain=1");
    scenario.simulator.runFor(Duration.ofSeconds(isLate ? 61 : 55));

    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, "device");
    device.subscribe(FILTER);

    assertThat(scenario.collectPayloads(device)).hasSize(isLate ? 0 : 2);
  }

  private void changeExpiryStart(String start) {
    scenario.kafka.changeSetting(TOPIC, "mqtt.message.expiry.from", start);
    scenario.simulation.recover();
  }

  private long readCounter(String name) {
    scenario.cluster.collectCounters();
    return scenario.coverage.getCounts().getOrDefault(name, 0L);
  }

  private void createSubscribedTopic(Map<String, String> settings) {
    scenario.kafka.createTopic(TOPIC, 0, settings);
    scenario.simulation.recover();
    ScriptedDevice device = scenario.resumeSession(GATEWAY_ID, "device");
    device.subscribe(FILTER);
    device.disconnect(false);
  }

  private List<String> collectCommandsAfter(long offlineSeconds) {
    scenario.simulator.runFor(Duration.ofSeconds(offlineSeconds));
    return scenario.collectPayloads(scenario.resumeSession(GATEWAY_ID, "device"));
  }

  private String formatDeadline(long secondsFromNow) {
    return "mqtt.expires-at=" + computeTimeMillis(secondsFromNow);
  }

  private long computeTimeMillis(long secondsFromNow) {
    return SimulatedHost.toTrueTimeMillis(scenario.simulator.getNowNanos()) + 1000 * secondsFromNow;
  }

  private void produceCommand(String name, long clockErrorSeconds, String... headers) {
    assertThat(tryProduceCommand(name, clockErrorSeconds, headers)).isEqualTo(Errors.NONE);
  }

  /** {@code name} is the key and the value, and each of {@code headers} is {@code NAME=VALUE}. */
  private Errors tryProduceCommand(String name, long clockErrorSeconds, String... headers) {
    SimpleRecord record =
        new SimpleRecord(
            computeTimeMillis(clockErrorSeconds),
            name.getBytes(UTF_8),
            name.getBytes(UTF_8),
            Stream.of(headers)
                .map(header -> header.split("=", 2))
                .map(parts -> new RecordHeader(parts[0], parts[1].getBytes(UTF_8)))
                .toArray(Header[]::new));
    return Errors.forCode(
        scenario
            .kafka
            .produceRecord(scenario.kafka.getLeaderId(TOPIC), TOPIC, -1, record)
            .errorCode());
  }
}
