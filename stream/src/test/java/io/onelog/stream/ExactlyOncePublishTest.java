package io.onelog.stream;

import static io.onelog.stream.StreamCluster.FIRST_GATEWAY;
import static io.onelog.stream.StreamCluster.SECOND_GATEWAY;
import static io.onelog.stream.client.PublishClient.NO_PACKET_ID;
import static io.onelog.stream.client.PublishOutcome.COMMITTED;
import static io.onelog.stream.client.PublishOutcome.FENCED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.stream.StreamCluster.Connection;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.MessageProperties;
import io.onelog.stream.mapping.MqttMessage;
import io.onelog.stream.mapping.Publication;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Inbound QoS 2 exchanges under faults. */
class ExactlyOncePublishTest {
  private static final long SESSION_ID = 77;
  private static final int PACKET_ID = 65_535;

  enum Fault {
    DEVICE_RECONNECT,
    GATEWAY_CRASH,
    GATEWAY_PAUSE,
    GATEWAY_PARTITION,
    LEADER_CRASH,
    LEADER_CRASH_AND_DEVICE_RECONNECT,
    LEADER_PAUSE,
    POWER_LOSS
  }

  /** A device that sends one message, and after a reconnect repeats its unanswered packet. */
  private static final class Device {
    private Connection connection;
    private boolean hasPubrec;
    private boolean hasPubcomp;

    Device(Connection connection) {
      this.connection = connection;
    }

    void connect(Connection next) {
      connection = next;
      if (!hasPubrec) {
        next.submitPublish("first", PACKET_ID, outcome -> receiveAnswer(next, outcome));
      } else if (!hasPubcomp) {
        next.submitRelease(PACKET_ID, outcome -> receiveAnswer(next, outcome));
      }
    }

    private void receiveAnswer(Connection source, PublishOutcome outcome) {
      if (source.equals(connection)) {
        assertThat(outcome).isEqualTo(COMMITTED);
        hasPubcomp = hasPubrec;
        hasPubrec = true;
        connect(source);
      }
    }
  }

  /** The fault strikes after 0, 1, 2, ... simulator events, until the exchange ends before it. */
  @ParameterizedTest
  @EnumSource(Fault.class)
  void shouldAppendOnceWhenExchangeIsCutAtEveryStep(Fault fault) {
    int cutEventCount = 0;
    while (!runExchange(fault, cutEventCount)) {
      cutEventCount++;
    }
    assertThat(cutEventCount).isGreaterThan(10);
  }

  private static boolean runExchange(Fault fault, int cutEventCount) {
    StreamCluster cluster = createCluster();
    int leaderId = cluster.waitForLeader();
    Device device = new Device(cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1));
    device.connect(device.connection);
    long cutAtEvent = cluster.simulator.getEventCount() + cutEventCount;
    cluster.waitUntil(() -> cluster.simulator.getEventCount() >= cutAtEvent);
    boolean endedBeforeFault = device.hasPubcomp;

    if (injectFault(cluster, fault, leaderId)) {
      device.connect(cluster.new Connection(SECOND_GATEWAY, SESSION_ID, 2));
    }
    cluster.waitUntil(() -> device.hasPubcomp);
    // The id is reused, and whatever was delayed arrives while it is held.
    assertThat(device.connection.publish("second", PACKET_ID)).isEqualTo(COMMITTED);
    cluster.simulator.getNetwork().heal();
    if (fault == Fault.GATEWAY_PAUSE || fault == Fault.LEADER_PAUSE) {
      cluster.getProcess(fault == Fault.GATEWAY_PAUSE ? FIRST_GATEWAY : leaderId).resume();
    }
    cluster.simulator.runFor(Duration.ofSeconds(2));
    assertThat(device.connection.publish("second", PACKET_ID)).isEqualTo(COMMITTED);
    assertThat(device.connection.release(PACKET_ID)).isEqualTo(COMMITTED);

    assertThat(cluster.readValues())
        .as("cutEventCount=%d", cutEventCount)
        .containsExactly("first", "second");
    return endedBeforeFault;
  }

  /** Returns whether the fault makes the device reconnect. */
  private static boolean injectFault(StreamCluster cluster, Fault fault, int leaderId) {
    switch (fault) {
      case DEVICE_RECONNECT -> {}
      case GATEWAY_CRASH -> cluster.getProcess(FIRST_GATEWAY).crash();
      case GATEWAY_PAUSE -> cluster.getProcess(FIRST_GATEWAY).pause();
      case GATEWAY_PARTITION ->
          cluster.simulator.getNetwork().blockLink("node" + FIRST_GATEWAY, "node" + leaderId);
      case LEADER_CRASH, LEADER_CRASH_AND_DEVICE_RECONNECT -> cluster.getProcess(leaderId).crash();
      case LEADER_PAUSE -> cluster.getProcess(leaderId).pause();
      case POWER_LOSS -> cluster.restartAllAfterPowerLoss();
    }
    return fault != Fault.LEADER_CRASH && fault != Fault.LEADER_PAUSE && fault != Fault.POWER_LOSS;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAppendDifferentMessageWithHeldPacketIdOnce(boolean hasDuplicateFlag) {
    StreamCluster cluster = createCluster();
    Connection older = cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1);
    older.publish("a1", 1);
    older.publish("a2", 2);
    cluster.restartAllAfterPowerLoss();

    for (long epoch = 2; epoch <= 3; epoch++) {
      Connection newer = cluster.new Connection(SECOND_GATEWAY, SESSION_ID, epoch);
      if (!hasDuplicateFlag) {
        newer.clearDuplicateFlag();
      }
      assertThat(newer.publish("b1", 1)).isEqualTo(COMMITTED);
      assertThat(newer.publish("b2", 2)).isEqualTo(COMMITTED);
    }

    assertThat(cluster.readValues()).containsExactly("a1", "a2", "b1", "b2");
  }

  @Test
  void shouldRecognizeResendWithoutDuplicateFlagAfterNewMessage() {
    StreamCluster cluster = createCluster();
    Connection older = cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1);
    older.publish("pulse", 2);
    older.publish("resent", 3);
    Connection newer = cluster.new Connection(SECOND_GATEWAY, SESSION_ID, 2);
    newer.publish("new", 1);
    cluster.getProcess(cluster.waitForLeader()).crash();

    newer.publish("resent", 3);
    newer.clearDuplicateFlag().publish("pulse", 2);

    assertThat(cluster.readValues()).containsExactly("pulse", "resent", "new");
  }

  @Test
  void shouldFenceEveryWriteOfOlderConnection() {
    StreamCluster cluster = createCluster();
    Connection older = cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1);
    Connection newer = cluster.new Connection(SECOND_GATEWAY, SESSION_ID, 2);
    assertThat(newer.publish("new", 1)).isEqualTo(COMMITTED);

    assertThat(older.release(1)).isEqualTo(FENCED);
    assertThat(older.publish("old", 2)).isEqualTo(FENCED);
    assertThat(older.publish("old", NO_PACKET_ID)).isEqualTo(FENCED);
    assertThat(newer.publish("new", 1)).isEqualTo(COMMITTED);
    assertThat(cluster.readValues()).containsExactly("new");
  }

  @Test
  void shouldReportOriginalOutcomesAfterSessionWasClosed() {
    StreamCluster cluster = createCluster();
    int leaderId = cluster.waitForLeader();
    FenceClient fences = cluster.getService(leaderId).createFenceClient(0, 2);
    List<PublishOutcome> outcomes = new ArrayList<>();
    cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 2).submitPublish("new", 1, outcomes::add);
    cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1)
        .submitPublish("old", NO_PACKET_ID, outcomes::add);
    cluster.waitUntil(() -> cluster.getReplica(leaderId).getEndOffset() == 1);
    cluster.simulator.getNetwork().blockLink("node" + leaderId, "node" + FIRST_GATEWAY);
    cluster.waitForResult(
        done -> fences.closeSession(cluster.shard, SESSION_ID, () -> done.accept(1)));

    cluster.getProcess(leaderId).crash();
    cluster.waitUntil(() -> outcomes.size() == 2);

    assertThat(outcomes).containsExactly(COMMITTED, FENCED);
    assertThat(cluster.readValues()).containsExactly("new");
  }

  @Test
  void shouldNotLetDeposedSessionLeaderReopenSession() {
    StreamCluster cluster = createCluster();
    FenceClient deposed = cluster.getService(0).createFenceClient(0, 2);
    FenceClient current = cluster.getService(1).createFenceClient(0, 3);
    cluster.waitForResult(
        done -> current.closeSession(cluster.shard, SESSION_ID, () -> done.accept(1)));

    List<String> completions = new ArrayList<>();
    deposed.openSession(cluster.shard, SESSION_ID, 1, () -> completions.add("opened"));
    cluster.simulator.runFor(Duration.ofSeconds(2));

    Connection connection = cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1);
    assertThat(completions).isEmpty();
    assertThat(connection.publish("late", 1)).isEqualTo(FENCED);
    assertThat(connection.release(1)).isEqualTo(FENCED);
    assertThat(cluster.readValues()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldAppendWillOnceWhicheverSessionLeaderIsFirst(boolean isDeposedFirst) {
    StreamCluster cluster = createCluster();
    FenceClient deposed = cluster.getService(0).createFenceClient(0, 2);
    FenceClient current = cluster.getService(1).createFenceClient(0, 3);

    publishWill(cluster, isDeposedFirst ? deposed : current);
    publishWill(cluster, isDeposedFirst ? current : deposed);
    cluster.waitForResult(
        done -> current.closeSession(cluster.shard, SESSION_ID, () -> done.accept(1)));
    publishWill(cluster, deposed);

    assertThat(cluster.readValues()).containsExactly("will");
  }

  private static void publishWill(StreamCluster cluster, FenceClient fences) {
    Publication will =
        new Publication()
            .setMessage(
                new MqttMessage(
                    "devices/d42/readings",
                    1,
                    false,
                    "will".getBytes(UTF_8),
                    MessageProperties.NONE));
    fences.getPublishClient().resolve(will);
    fences.openSession(cluster.shard, SESSION_ID, 1, () -> {});
    fences.getPublishClient().publish(cluster.shard, will, SESSION_ID, 1, 1, (_, _) -> {}, 0);
    cluster.simulator.runFor(Duration.ofSeconds(2));
  }

  @Test
  void shouldFindHeldPacketIdAfterFailoverAndFenceTheFirstAttempt() {
    StreamCluster cluster = createCluster();
    Connection older = cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1);
    Connection newer = cluster.new Connection(SECOND_GATEWAY, SESSION_ID, 2);
    older.publish("held", 1);
    cluster.getProcess(cluster.waitForLeader()).crash();

    assertThat(newer.probe("held", 1)).isEqualTo(PublishOutcome.PACKET_ID_HELD);
    assertThat(newer.probe("held", 2)).isEqualTo(COMMITTED);
    assertThat(newer.probe("different", 1)).isEqualTo(COMMITTED);
    assertThat(newer.probeHeldCount(0)).isEqualTo(PublishOutcome.PACKET_ID_HELD);
    assertThat(newer.probeHeldCount(1)).isEqualTo(COMMITTED);
    newer.release(1);
    assertThat(newer.probeHeldCount(0)).isEqualTo(COMMITTED);

    assertThat(older.publish("late", 2)).isEqualTo(PublishOutcome.FENCED);
    assertThat(cluster.readValues()).containsExactly("held");
  }

  @Test
  void shouldSendNothingAfterCancel() {
    StreamCluster cluster = createCluster();
    FenceClient fences = cluster.getService(0).createFenceClient(0, 2);
    List<String> completions = new ArrayList<>();

    fences.closeSession(cluster.shard, SESSION_ID, () -> completions.add("closed"));
    fences.cancel();
    cluster.simulator.runFor(Duration.ofSeconds(2));

    assertThat(completions).isEmpty();
    assertThat(cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1).publish("a", 1))
        .isEqualTo(COMMITTED);
  }

  /**
   * The device has restarted without its state, and its first reading equals its last one
   * (MQTT-4.3.3-10).
   */
  @Test
  void shouldTakeEqualMessageForResendUntilItsPacketIdIsReleased() {
    StreamCluster cluster = createCluster();
    cluster.new Connection(FIRST_GATEWAY, SESSION_ID, 1).publish("pulse", 1);
    Connection newer = cluster.new Connection(SECOND_GATEWAY, SESSION_ID, 2);

    assertThat(newer.clearDuplicateFlag().publish("pulse", 1)).isEqualTo(COMMITTED);

    assertThat(cluster.readValues()).containsExactly("pulse");
    newer.release(1);
    newer.publish("pulse", 1);
    assertThat(cluster.readValues()).containsExactly("pulse", "pulse");
  }

  private static StreamCluster createCluster() {
    StreamCluster cluster = new StreamCluster(1);
    cluster.openSession(SESSION_ID, 1, 1);
    return cluster;
  }
}
