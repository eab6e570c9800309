package io.onelog.mqtt;

import static io.onelog.mqtt.codec.ProtocolVersion.MQTT_5;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.onelog.core.ShardId;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.session.CloseReason;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FloodPacingTest {
  private static final int FLOOD_CONNECT_COUNT = 30;

  private final GatewayFixture fixture = new GatewayFixture(MqttConfig.DEFAULT);

  @BeforeEach
  void widenNetworkWindow() {
    fixture.simulator.getNetwork().setWindowBytes(1 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldPaceLargePublishesWhileOthersAreSlowAndLoseNone(int qos) {
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));

    List<String> topics = sendPublishes(qos, 8, 1 << 20);
    fixture.advanceSeconds(2);
    assertThat(getFloodTopics()).hasSizeBetween(2, 4);

    fixture.advanceSeconds(14);
    assertThat(getFloodTopics()).isEqualTo(topics);
  }

  @Test
  void shouldSpeedUpLargePublishesWhileOthersAreFast() {
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(5));

    List<String> topics = sendPublishes(1, 32, 1 << 20);
    fixture.advanceSeconds(4);

    assertThat(getFloodTopics()).isEqualTo(topics);
  }

  @Test
  void shouldNotPaceTheOnlyPublisher() {
    commitEvery(Duration.ofMillis(100));

    List<String> topics = sendPublishes(1, 8, 1 << 20);
    fixture.advanceSeconds(2);

    assertThat(getFloodTopics()).isEqualTo(topics);
    assertThat(fixture.getCount("pacing.delays")).isZero();
  }

  @Test
  void shouldNotPaceSmallPublishesOfConcentrator() {
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));

    List<String> topics = sendPublishes(0, 8000, 400);
    fixture.advanceSeconds(2);

    assertThat(getFloodTopics()).isEqualTo(topics);
    assertThat(fixture.getCount("pacing.delays")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldDelayConnectBrieflyAfterFloodOfNewSessions(boolean isRefused) {
    sendConnectAfterFlood(
        isRefused
            ? session -> session.listener.onClosed(CloseReason.MEMORY_LIMIT)
            : FakeSession::accept);
    assertThat(fixture.getSession().options.clientId()).isNotEqualTo("last");

    fixture.simulator.runFor(Duration.ofMillis(200));
    assertThat(fixture.getSession().options.clientId()).isEqualTo("last");
  }

  @Test
  void shouldNotDelayConnectAfterStormOfResumedSessions() {
    sendConnectAfterFlood(session -> session.accept(new ShardId(1, 0)));

    assertThat(fixture.getSession().options.clientId()).isEqualTo("last");
    assertThat(fixture.getCount("pacing.delays")).isZero();
  }

  @Test
  void shouldStopPacingThatDoesNotLowerLatency() {
    CongestionMonitor monitor = new CongestionMonitor();
    long stepNanos = Duration.ofMillis(100).toNanos();
    long intervalNanos = 0;
    for (int step = 1; step <= 1200; step++) {
      monitor.recordLatency(step * stepNanos, Duration.ofMillis(80).toNanos());
      intervalNanos = monitor.chargeMebibyte(step * stepNanos, stepNanos);
    }

    assertThat(Duration.ofNanos(intervalNanos)).isLessThan(Duration.ofMillis(5));
  }

  @Test
  void shouldPaceLargePublishesOfManyConnectionsTogether() {
    List<TestClient> clients =
        IntStream.range(0, 16).mapToObj(index -> connectClient("flood-" + index)).toList();
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));
    fixture.advanceSeconds(1);

    clients.forEach(client -> sendPublishes(client, 1, 2, 1 << 20));
    fixture.advanceSeconds(2);

    // One connection gets at most 4 publishes in this time.
    assertThat(getFloodTopics()).hasSizeLessThan(clients.size());

    fixture.advanceSeconds(20);
    assertThat(getFloodTopics()).hasSize(2 * clients.size());
  }

  @Test
  void shouldStoreQueuedPublishesOfClientsThatCloseWithoutWaiting() {
    List<TestClient> clients =
        IntStream.range(0, 64).mapToObj(index -> connectClient("flood-" + index)).toList();
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));
    fixture.advanceSeconds(1);

    clients.forEach(client -> sendPublishes(client, 0, 1, 512 << 10));
    clients.forEach(client -> client.socket.close());
    fixture.advanceSeconds(11);

    assertThat(getFloodTopics()).hasSize(clients.size());
  }

  @Test
  void shouldPaceMediumPublishesOfManyConnectionsTogether() {
    List<TestClient> clients =
        IntStream.range(0, 16).mapToObj(index -> connectClient("flood-" + index)).toList();
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));
    fixture.advanceSeconds(1);

    clients.forEach(client -> sendPublishes(client, 1, 64, 64 << 10));
    fixture.advanceSeconds(4);

    // The first MiB of each connection is not paced.
    assertThat(getFloodTopics()).hasSizeLessThan(16 * (16 + 20));
  }

  @Test
  void shouldSpeedUpLargePublishesOfManyConnectionsWhileOthersAreFast() {
    List<TestClient> clients =
        IntStream.range(0, 32).mapToObj(index -> connectClient("flood-" + index)).toList();
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(5));
    fixture.advanceSeconds(1);

    clients.forEach(client -> sendPublishes(client, 1, 2, 1 << 20));
    fixture.advanceSeconds(2);

    assertThat(getFloodTopics()).hasSize(2 * clients.size());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldShareOneRateAmongFloodsOfFewDevicesAndLoseNothing(int qos) {
    List<TestClient> clients = startFleet(4);
    commitEvery(Duration.ofMillis(100));
    fixture.advanceSeconds(1);

    clients.forEach(client -> sendPublishes(client, qos, 1000, 100));
    fixture.advanceSeconds(1);
    assertThat(getFloodTopics()).hasSizeBetween(500, 3000);
    assertThat(fixture.publisher.getTopics().stream().filter("reading"::equals))
        .hasSizeGreaterThanOrEqualTo(99);

    fixture.advanceSeconds(9);
    assertThat(getFloodTopics()).hasSize(4000);
  }

  @ParameterizedTest
  @CsvSource({"5, false", "40, true"})
  void shouldSlowFloodIfOnePublishPerSecondIsSlow(int slowestMillis, boolean expectsSlowdown) {
    CongestionMonitor monitor = new CongestionMonitor();
    long stepNanos = Duration.ofMillis(5).toNanos();
    long initialNanos = Duration.ofMillis(8).toNanos();
    long intervalNanos = 0;
    for (int step = 1; step <= 4000; step++) {
      int latencyMillis = step % 200 == 50 ? slowestMillis : 5;
      monitor.recordLatency(step * stepNanos, Duration.ofMillis(latencyMillis).toNanos());
      intervalNanos = monitor.chargeFloodTurn(step * stepNanos, stepNanos);
    }

    assertThat(intervalNanos > initialNanos).isEqualTo(expectsSlowdown);
  }

  @Test
  void shouldNotDelayBacklogOfFewReadings() {
    List<TestClient> clients = startFleet(20);
    commitEvery(Duration.ofMillis(100));
    fixture.advanceSeconds(1);

    clients.forEach(client -> sendPublishes(client, 1, 32, 100));
    fixture.advanceSeconds(1);

    assertThat(getFloodTopics()).hasSize(20 * 32);
    assertThat(fixture.getCount("pacing.delays")).isZero();
  }

  @Test
  void shouldDelayOnlyClientThatReconnectsInLoop() {
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));
    List<TestClient> sockets =
        IntStream.range(0, 40).mapToObj(_ -> fixture.openSocket(MQTT_5)).toList();
    Duration delay = Duration.ZERO;
    for (TestClient socket : sockets) {
      delay = measureAdmissionDelay(socket, "loop");
      socket.socket.close();
    }

    assertThat(delay).isBetween(Duration.ofMillis(150), Duration.ofMillis(210));
    assertThat(measureAdmissionDelay(fixture.openSocket(MQTT_5), "other"))
        .isLessThan(Duration.ofMillis(10));
  }

  private Duration measureAdmissionDelay(TestClient client, String clientId) {
    int sessionCount = fixture.sessions.size();
    client.socket.write(client.codec.encode(NettyCodec.createConnect(MQTT_5, clientId).build()));
    int millis = 0;
    for (; fixture.sessions.size() == sessionCount && millis < 1000; millis++) {
      fixture.simulator.runFor(Duration.ofMillis(1));
    }
    fixture.getSession().accept(new ShardId(1, 0));
    fixture.simulator.runFor(Duration.ofMillis(10));
    return Duration.ofMillis(millis);
  }

  /** Connects a thousand devices, and returns some. The others publish in turn. */
  private List<TestClient> startFleet(int returnedCount) {
    List<TestClient> clients =
        IntStream.range(0, 1000).mapToObj(index -> connectClient("device-" + index)).toList();
    Iterator<TestClient> publishers = clients.listIterator(returnedCount);
    fixture.clientProcess.schedulePeriodic(
        Duration.ofMillis(20), () -> sendReading(publishers.next()));
    return clients.subList(0, returnedCount);
  }

  private void sendConnectAfterFlood(Consumer<FakeSession> reply) {
    startOrdinaryDevice();
    commitEvery(Duration.ofMillis(100));
    for (int index = 0; index < FLOOD_CONNECT_COUNT; index++) {
      fixture.sendConnect(MQTT_5, "flood-" + index);
    }
    TestClient client = fixture.openSocket(MQTT_5);
    fixture.sessions.stream().skip(1).forEach(reply);
    client.send(NettyCodec.createConnect(MQTT_5, "last").build());
  }

  private void commitEvery(Duration interval) {
    fixture.process.schedulePeriodic(interval, fixture.publisher::commitAll);
  }

  private void startOrdinaryDevice() {
    TestClient device = fixture.connect(MQTT_5);
    fixture.clientProcess.schedulePeriodic(Duration.ofMillis(20), () -> sendReading(device));
  }

  private static void sendReading(TestClient device) {
    device.socket.write(device.codec.encode(TestClient.createPublish("reading", 1, 1).build()));
  }

  private List<String> sendPublishes(int qos, int publishCount, int payloadBytes) {
    return sendPublishes(connectClient("flood"), qos, publishCount, payloadBytes);
  }

  private TestClient connectClient(String clientId) {
    return fixture.connect(MQTT_5, NettyCodec.createConnect(MQTT_5, clientId).build());
  }

  private static List<String> sendPublishes(
      TestClient client, int qos, int publishCount, int payloadBytes) {
    List<String> topics =
        IntStream.range(0, publishCount).mapToObj(index -> "flood/" + index).toList();
    for (int index = 0; index < publishCount; index++) {
      var publish =
          TestClient.createPublish(topics.get(index), qos, index + 1)
              .payload(Unpooled.wrappedBuffer(new byte[payloadBytes]));
      client.socket.write(client.codec.encode(publish.build()));
    }
    return topics;
  }

  private List<String> getFloodTopics() {
    return fixture.publisher.getTopics().stream()
        .filter(topic -> topic.startsWith("flood/"))
        .toList();
  }
}
