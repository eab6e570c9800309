package io.onelog.session;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.ShardId;
import io.onelog.session.testing.Device;
import io.onelog.session.testing.InMemoryEvents;
import io.onelog.session.testing.InMemoryShard;
import io.onelog.session.testing.SessionCluster;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;

/** A device whose commands get reserved inbox entries. */
abstract class ReservationTestBase {
  static final String TOPIC = "devices/d1/commands";
  static final long NO_EXPIRY = MessageProperties.NO_EXPIRY;

  SessionCluster cluster;
  InMemoryEvents events;
  Device device;
  InMemoryShard sessions;
  InMemoryShard commands;
  ShardId source;
  ShardId otherSource;

  @BeforeEach
  void startCluster() {
    startCluster(1);
  }

  void startCluster(long seed) {
    cluster = new SessionCluster(seed, SessionConfig.DEFAULT);
    events = cluster.enableEvents();
    device = new Device(cluster, "d1").connect(0).subscribe(TOPIC, 2);
    // Only a live poll gets notices, and the first one after a subscription is eager.
    cluster.runForSeconds(2);
    sessions = cluster.getSessionShard("d1");
    source = cluster.getStreams().resolveShard(createCommand("", 1, NO_EXPIRY));
    otherSource = new ShardId(source.streamId(), (source.index() + 1) % SessionCluster.SHARD_COUNT);
    commands = cluster.getShard(source);
  }

  static LongStream streamSeeds() {
    return LongStream.range(0, 40);
  }

  /** Appends {@code command} and commits only its reservation. */
  void reserveEntry(MqttMessage command) {
    commands.setCommitsHeld(true);
    cluster.publish(command);
    runForMillis(20);
  }

  void reserveEntry(MqttMessage command, boolean isInherited) {
    reserveEntry(command);
    if (isInherited) {
      cluster.failOver(sessions, 0);
      cluster.settle();
    }
  }

  void commitOnlyRecord() {
    sessions.setCommitsHeld(true);
    commands.setCommitsHeld(false);
    runForMillis(50);
  }

  void loseLeaderAndGatewayWithoutRouting() {
    commands.setAvailable(false, false);
    cluster.restartGateway(0);
    cluster.failOver(sessions, 0);
  }

  long countCanceledReservations() {
    return cluster.getCount("onelog.session.inbox.reservations", "result", "canceled");
  }

  void runForMillis(long millis) {
    cluster.getSimulator().runFor(Duration.ofMillis(millis));
  }

  void assertDelivered(String... names) {
    cluster.runForSeconds(3);
    assertThat(device.closeReason).isNull();
    assertThat(device.deliveries).hasSameSizeAs(names);
    assertThat(device.payloads).containsExactly(names);
    assertThat(events.formatOutcomes())
        .isEqualTo(List.of(names).stream().map(name -> "d1 " + name + " delivered").toList());
  }

  /** Returns a message with {@code name} as its payload and its correlation data. */
  static MqttMessage createCommand(String name, int qos, long expirySeconds) {
    byte[] bytes = name.getBytes(UTF_8);
    return new MqttMessage(
        TOPIC,
        qos,
        false,
        bytes,
        new MessageProperties(
            false, expirySeconds, null, null, bytes, List.of(), MessageProperties.NO_PUBLISHER));
  }
}
