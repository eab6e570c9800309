package io.onelog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.TypeId;
import io.onelog.core.net.PeerIdentity;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.ForwardingFrames.ForwardRequest;
import io.onelog.transport.ForwardingFrames.ForwardedSegment;
import io.onelog.transport.ForwardingFrames.Seek;
import io.onelog.transport.ForwardingFrames.Segment;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FrameForwardingTest {
  private static final int PORT = 7000;
  private static final int LEADER_ID = 0;
  private static final int RELAY_ID = 1;
  private static final int SPARE_RELAY_ID = 2;
  private static final int GATEWAY_ID = 3;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(20);
  private static final String FORWARDED_FRAMES = "frames.forwarded";

  /** {@code lossCount} is the number of losses that the sender knew of. */
  @TypeId(100)
  record Numbered(int sequence, int lossCount, long sentAtNanos, ByteBuffer payload)
      implements GatewayMessage {
    @Override
    public boolean isForwardable() {
      return true;
    }
  }

  @TypeId(101)
  record Direct(Numbered numbered) implements GatewayMessage {}

  @TypeId(102)
  record Privileged(Numbered numbered) implements Message {
    @Override
    public boolean isForwardable() {
      return true;
    }
  }

  private final class Node implements PeerListener {
    final SimulatedProcess process;
    final NetworkMessenger main;
    final Messenger messenger;
    final Endpoint peer;
    final List<Numbered> received = new ArrayList<>();
    int nextSequence;
    int lossCount;
    long maxWaitNanos;

    Node(int nodeId) {
      PeerIdentity.Kind kind =
          nodeId == GATEWAY_ID ? PeerIdentity.Kind.GATEWAY : PeerIdentity.Kind.NODE;
      simulator
          .getNetwork()
          .setCertificate(getAddress(nodeId), new PeerIdentity(kind, Integer.toString(nodeId), 0));
      process = simulator.getHost(getHostName(nodeId)).startProcess();
      process.getEnvironment().getVersionGate().markActive(version);
      main =
          new NetworkMessenger(
              process.getEnvironment(), process.getNetwork(), Endpoint.ofNode(nodeId), config);
      main.listen(getAddress(nodeId), getAddress(nodeId));
      for (int otherId = 0; otherId <= GATEWAY_ID; otherId++) {
        main.setAddress(otherId, getAddress(otherId));
      }
      IntStream.range(0, nodeId).forEach(otherId -> main.probeNode(otherId, getAddress(otherId)));
      peer = new Endpoint(nodeId == GATEWAY_ID ? LEADER_ID : GATEWAY_ID, 1);
      messenger = main.attachEndpoint(process.getEnvironment(), 1);
      messenger.register(Numbered.class, (_, message) -> receiveMessage(message));
      messenger.register(Direct.class, (_, message) -> receiveMessage(message.numbered()));
      messenger.register(Privileged.class, (_, message) -> receiveMessage(message.numbered()));
      messenger.addListener(this);
    }

    Numbered createMessage(int payloadBytes) {
      return new Numbered(
          nextSequence++, lossCount, simulator.getNowNanos(), ByteBuffer.allocate(payloadBytes));
    }

    void sendMessage() {
      messenger.send(peer, createMessage(100));
    }

    private void receiveMessage(Numbered message) {
      received.add(message);
      maxWaitNanos = Math.max(maxWaitNanos, simulator.getNowNanos() - message.sentAtNanos());
    }

    long getCount(String name) {
      return process.getEnvironment().metrics().find("onelog.transport." + name).counters().stream()
          .map(Counter::count)
          .mapToLong(Double::longValue)
          .sum();
    }

    @Override
    public void onDisconnected(Endpoint lostPeer) {
      lossCount += lostPeer.equals(peer) ? 1 : 0;
    }
  }

  private Simulator simulator = new Simulator(1);
  private ClusterVersion version = ClusterVersion.NEWEST;
  private TransportConfig config = createConfig(1, 10);
  private final List<Node> nodes = new ArrayList<>();

  @Test
  void shouldForwardBothDirections() {
    startNodes();
    long leaderCount = getLeader().getCount(FORWARDED_FRAMES);
    long gatewayCount = getGateway().getCount(FORWARDED_FRAMES);

    exchangeMessages(100);

    assertThat(getLeader().getCount(FORWARDED_FRAMES) - leaderCount).isGreaterThanOrEqualTo(99);
    assertThat(getGateway().getCount(FORWARDED_FRAMES) - gatewayCount).isGreaterThanOrEqualTo(99);
    assertThat(getLeader().getCount("forwarding_timeouts")).isZero();
    assertAllArriveWithin(Duration.ofMillis(45));
  }

  @ParameterizedTest
  @CsvSource({"2, 10, V5", "1, 100, V5", "1, 10, V4"})
  void shouldStayDirectBelowEitherLimitOrVersion5(
      int minPeerCount, int minPacketsPerSecond, ClusterVersion activeVersion) {
    config = createConfig(minPeerCount, minPacketsPerSecond);
    version = activeVersion;
    startNodes();

    assertThat(nodes).allMatch(node -> node.getCount(FORWARDED_FRAMES) == 0);
    assertAllArriveWithin(Duration.ofMillis(2));
  }

  @Test
  void shouldForwardPingsAndReturnToDirectPathWhenIdle() {
    startNodes();
    long startCount = getGateway().getCount(FORWARDED_FRAMES);

    simulator.runFor(Duration.ofSeconds(10));
    long idleCount = getGateway().getCount(FORWARDED_FRAMES);
    exchangeMessages(10);

    assertThat(idleCount).isGreaterThan(startCount + 5);
    assertThat(getGateway().getCount(FORWARDED_FRAMES)).isEqualTo(idleCount);
    assertAllArriveWithin(Duration.ofMillis(45));
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "crash", "cut"})
  void shouldResendDirectlyWhenRelayFails(String fault) {
    startNodes();
    SimulatedProcess relay = nodes.get(RELAY_ID).process;

    switch (fault) {
      case "pause" -> relay.pause();
      case "crash" -> relay.crash();
      default -> cutLink(RELAY_ID, LEADER_ID);
    }
    exchangeMessages(50);
    if (relay.isPaused()) {
      relay.resume();
    }
    simulator.getNetwork().heal();
    exchangeMessages(50);

    assertAllArriveWithin(Duration.ofMillis(200));
  }

  @Test
  void shouldFollowGatewayToItsNextRelay() {
    startNodes();

    nodes.get(RELAY_ID).process.pause();
    getGateway().messenger.setRelayId(SPARE_RELAY_ID);
    exchangeMessages(50);
    long startCount = getLeader().getCount(FORWARDED_FRAMES);
    exchangeMessages(50);

    assertThat(getLeader().getCount(FORWARDED_FRAMES) - startCount).isGreaterThanOrEqualTo(49);
    assertAllArriveWithin(Duration.ofMillis(200));
  }

  @Test
  void shouldAdaptTimeoutToSlowPath() {
    startNodes();

    simulator.getNetwork().setDelay(Duration.ofMillis(50), Duration.ofMillis(60));
    exchangeMessages(1000);
    long timeoutCount = getLeader().getCount("forwarding_timeouts");
    long startCount = getLeader().getCount(FORWARDED_FRAMES);
    exchangeMessages(100);

    assertThat(getLeader().getCount("forwarding_timeouts")).isEqualTo(timeoutCount);
    assertThat(getLeader().getCount(FORWARDED_FRAMES) - startCount).isGreaterThanOrEqualTo(99);
  }

  @Test
  void shouldReportCutLinkAlthoughRelayWorks() {
    startNodes();

    cutLink(GATEWAY_ID, LEADER_ID);
    getLeader().messenger.send(getLeader().peer, new Direct(getLeader().createMessage(0)));
    exchangeMessages(120);

    assertThat(getLeader().messenger.isSilent(GATEWAY_ID)).isTrue();
  }

  @Test
  void shouldDropFramesThatRelayHoldsFromEarlierProcess() {
    startNodes();
    simulator.runFor(Duration.ofMillis(100));
    getLeader().received.clear();
    simulator.getNetwork().blockLink(getHostName(RELAY_ID), getHostName(LEADER_ID));
    getGateway().sendMessage();
    simulator.runFor(Duration.ofMillis(50));

    getGateway().process.crash();
    nodes.set(GATEWAY_ID, new Node(GATEWAY_ID));
    simulator.runFor(Duration.ofMillis(200));
    simulator.getNetwork().heal();
    exchangeMessages(400);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(getLeader().received).map(Numbered::sequence).isEqualTo(listSequences(400));
  }

  @Test
  void shouldGiveForwardedFramesThePrivilegeOfTheirSource() {
    startNodes();
    simulator.runFor(Duration.ofMillis(100));
    getLeader().received.clear();
    long startCount = getGateway().getCount(FORWARDED_FRAMES);

    getGateway().messenger.send(getGateway().peer, new Privileged(getGateway().createMessage(0)));
    getGateway()
        .main
        .send(Endpoint.ofNode(LEADER_ID), new ForwardedSegment(SPARE_RELAY_ID, createSegment(20)));
    simulator.runFor(Duration.ofMillis(100));

    assertThat(getLeader().received).isEmpty();
    assertThat(getLeader().getCount("unauthorized_messages")).isEqualTo(2);

    getGateway().messenger.send(getGateway().peer, new Privileged(getGateway().createMessage(0)));
    simulator.runFor(Duration.ofMillis(100));

    assertThat(getGateway().getCount(FORWARDED_FRAMES)).isGreaterThan(startCount);
    assertThat(getLeader().getCount("unauthorized_messages")).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void shouldCloseOnlyTheSendersConnectionForBadInput(int caseIndex) {
    startNodes();
    int targetId = caseIndex == 0 ? LEADER_ID : RELAY_ID;
    Message message =
        switch (caseIndex) {
          case 0 -> new Seek(Long.MAX_VALUE, false);
          case 1 -> new ForwardRequest(LEADER_ID, createSegment(5000));
          default -> new ForwardRequest(LEADER_ID, createSegment(20));
        };

    getGateway().main.send(Endpoint.ofNode(targetId), message);
    simulator.runFor(Duration.ofMillis(100));

    assertThat(nodes.get(caseIndex == 1 ? RELAY_ID : LEADER_ID).getCount("malformed_frames"))
        .isOne();
    assertThat(nodes.get(caseIndex == 1 ? LEADER_ID : RELAY_ID).getCount("disconnects")).isZero();
  }

  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shouldKeepOrderAndReportEveryGap(int seed) {
    simulator = new Simulator(seed);
    startNodes();
    SplittableRandom random = new SplittableRandom(seed);
    simulator.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(1 + random.nextInt(60)));

    for (int step = 0; step < 4000; step++) {
      Node sender = random.nextBoolean() ? getLeader() : getGateway();
      Numbered message =
          sender.createMessage(random.nextInt(30) == 0 ? 5000 : random.nextInt(3000));
      sender.messenger.send(sender.peer, random.nextInt(20) == 0 ? new Direct(message) : message);
      switch (random.nextInt(600)) {
        case 0, 1, 2 -> getGateway().messenger.setRelayId(random.nextInt(-1, GATEWAY_ID));
        case 3, 4 ->
            simulator
                .getNetwork()
                .blockLink(getHostName(random.nextInt(4)), getHostName(random.nextInt(4)));
        case 5, 6, 7, 8, 9, 10 -> simulator.getNetwork().heal();
        case 11 -> nodes.get(random.nextInt(4)).process.resetConnections();
        default -> {}
      }
      simulator.runFor(Duration.ofMillis(random.nextInt(10)));
    }
    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(5));

    for (Node receiver : List.of(getLeader(), getGateway())) {
      for (int index = 1; index < receiver.received.size(); index++) {
        Numbered previous = receiver.received.get(index - 1);
        Numbered message = receiver.received.get(index);
        assertThat(message.sequence()).isGreaterThan(previous.sequence());
        if (message.lossCount() == previous.lossCount()) {
          assertThat(message.sequence()).isEqualTo(previous.sequence() + 1);
        }
      }
      assertThat(receiver.getCount("malformed_frames")).isZero();
    }
  }

  private void startNodes() {
    for (int nodeId = 0; nodeId <= GATEWAY_ID; nodeId++) {
      nodes.add(new Node(nodeId));
    }
    simulator.runFor(Duration.ofMillis(200));
    getGateway().messenger.setRelayId(RELAY_ID);
    exchangeMessages(250);
  }

  private void exchangeMessages(int count) {
    for (int index = 0; index < count; index++) {
      getLeader().sendMessage();
      getGateway().sendMessage();
      simulator.runFor(SEND_INTERVAL);
    }
  }

  private void assertAllArriveWithin(Duration maxWait) {
    simulator.runFor(Duration.ofSeconds(1));
    for (Node node : List.of(getLeader(), getGateway())) {
      assertThat(node.received).map(Numbered::sequence).isEqualTo(listSequences(node.nextSequence));
      assertThat(Duration.ofNanos(node.maxWaitNanos)).isLessThan(maxWait);
      assertThat(node.lossCount).isZero();
    }
  }

  /** Returns a segment of the gateway's first connections, whose bytes are not a frame. */
  private Segment createSegment(int frameBytes) {
    long streamId = new Frames.Select(getGateway().main.getBootId(), 1).computeStreamId();
    return new Segment(streamId, 0, 0, ByteBuffer.allocate(frameBytes));
  }

  private void cutLink(int firstId, int secondId) {
    simulator.getNetwork().partition(List.of(getHostName(firstId)), List.of(getHostName(secondId)));
  }

  private Node getLeader() {
    return nodes.get(LEADER_ID);
  }

  private Node getGateway() {
    return nodes.get(GATEWAY_ID);
  }

  private static List<Integer> listSequences(int count) {
    return IntStream.range(0, count).boxed().toList();
  }

  private static String getHostName(int nodeId) {
    return "host" + nodeId;
  }

  private static HostPort getAddress(int nodeId) {
    return new HostPort(getHostName(nodeId), PORT);
  }

  private static TransportConfig createConfig(int minPeerCount, int minPacketsPerSecond) {
    ForwardingConfig defaults = ForwardingConfig.DEFAULT;
    TransportConfig base = TransportConfig.DEFAULT;
    return new TransportConfig(
        base.pingInterval(),
        base.silenceTimeout(),
        base.reconnectBackoff(),
        base.maxQueuedBytes(),
        0,
        base.minPollInterval(),
        base.maxGatewayPollInterval(),
        new ForwardingConfig(
            minPeerCount,
            minPacketsPerSecond,
            defaults.maxDelay(),
            defaults.minResendTimeout(),
            defaults.maxResendTimeout(),
            Duration.ofSeconds(2)));
  }
}
