package io.onelog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.TypeId;
import io.onelog.testkit.SimulatedLoop;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AttachedMessengerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PORT = 7000;
  private static final int LOOP_COUNT = 4;

  /** {@code lossCount} is the number of losses that the sender knew of. */
  @TypeId(100)
  record Numbered(int sequence, int lossCount, ByteBuffer payload) implements Message {}

  private static final class ShardLoop implements PeerListener {
    final Messenger messenger;
    final Endpoint counterpart;
    final List<Numbered> received = new ArrayList<>();
    final List<Endpoint> senders = new ArrayList<>();
    final List<Endpoint> disconnectedPeers = new ArrayList<>();
    int lossCount;
    int nextSequence;

    ShardLoop(Messenger messenger) {
      this.messenger = messenger;
      Endpoint local = messenger.getLocalEndpoint();
      counterpart = new Endpoint(1 - local.nodeId(), local.instance());
      messenger.addListener(this);
      messenger.register(
          Numbered.class,
          (sender, message) -> {
            senders.add(sender);
            received.add(message);
          });
    }

    void sendTo(Endpoint peer, int payloadBytes) {
      messenger.send(
          peer, new Numbered(nextSequence++, lossCount, ByteBuffer.allocate(payloadBytes)));
    }

    @Override
    public void onDisconnected(Endpoint peer) {
      disconnectedPeers.add(peer);
      if (peer.equals(counterpart)) {
        lossCount++;
      }
    }
  }

  private record Node(SimulatedProcess process, NetworkMessenger main, List<ShardLoop> loops) {}

  private final Simulator simulator = new Simulator(1);

  @Test
  void shouldDeliverToTheNamedEndpointOfAnyNode() {
    Node first = startNode(simulator, 0, LOOP_COUNT);
    Node second = startNode(simulator, 1, LOOP_COUNT);

    first.loops().get(1).sendTo(Endpoint.ofShardLoop(1, 2), 10);
    first.loops().get(1).sendTo(Endpoint.ofShardLoop(0, 3), 10);
    simulator.runFor(TIMEOUT);

    assertThat(second.loops()).map(loop -> loop.received.size()).containsExactly(0, 0, 1, 0);
    assertThat(first.loops()).map(loop -> loop.received.size()).containsExactly(0, 0, 0, 1);
    assertThat(second.loops().get(2).senders).containsExactly(Endpoint.ofShardLoop(0, 1));
  }

  @Test
  void shouldKnowLinksThatPrecedeItsAttachment() {
    Node first = startNode(simulator, 0, 1);
    startNode(simulator, 1, 1);
    HostPort closedPort = new HostPort("host1", PORT + 1);
    first.main().probeNode(1, closedPort);
    first.main().probeNode(2, closedPort);
    simulator.runFor(TIMEOUT);

    Messenger late = first.main().attachEndpoint(first.process().getEnvironment(), LOOP_COUNT);
    simulator.runFor(TIMEOUT);

    assertThat(late.isConnected(1)).isTrue();
    assertThat(late.isConnected(2)).isFalse();
    assertThat(late.isRefusingConnections(Endpoint.ofNode(2))).isTrue();
  }

  @Test
  void shouldApplyTheFilterOfTheMainLoop() {
    Node first = startNode(simulator, 0, 1);
    Node second = startNode(simulator, 1, 1);
    second
        .main()
        .setPeerFilter(
            new PeerFilter() {
              @Override
              public @Nullable Message createHandshakeMessage() {
                return null;
              }

              @Override
              public boolean isAccepted(Endpoint sender, int typeId) {
                return false;
              }
            });

    first.loops().getFirst().sendTo(Endpoint.ofShardLoop(1, 0), 10);
    second.loops().getFirst().sendTo(Endpoint.ofShardLoop(0, 0), 10);
    simulator.runFor(TIMEOUT);

    assertThat(first.loops().getFirst().received).hasSize(1);
    assertThat(second.loops().getFirst().received).isEmpty();
  }

  @Test
  void shouldRefuseNodeWithAnotherShardLoopCount() {
    Node first = startNode(simulator, 0, 1);
    Node second = startNode(simulator, 1, 2);

    first.loops().getFirst().sendTo(Endpoint.ofShardLoop(1, 0), 10);
    simulator.runFor(TIMEOUT);

    assertThat(second.loops().getFirst().received).isEmpty();
    assertThat(first.loops().getFirst().lossCount).isPositive();
  }

  @Test
  void shouldDeliverMoreThanTheTransitLimitWithoutLoss() {
    ShardLoop sender = startNode(simulator, 0, 1).loops().getFirst();
    ShardLoop receiver = startNode(simulator, 1, 1).loops().getFirst();

    for (int count = 0; count < 4; count++) {
      sender.sendTo(sender.counterpart, 5 << 20);
      sender.sendTo(sender.counterpart, 10);
    }
    simulator.runFor(TIMEOUT);

    assertThat(receiver.received).map(Numbered::sequence).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
    assertThat(sender.lossCount).isZero();
  }

  @Test
  void shouldLimitWhatAllNodesTogetherQueueForAStalledLoop() {
    int senderCount = 20;
    Node target = startNode(simulator, 0, 1);
    SimulatedLoop stalledLoop = target.process().createLoop("stalled");
    ShardLoop receiver =
        new ShardLoop(target.main().attachEndpoint(stalledLoop.getEnvironment(), 1));
    ShardLoop observer = target.loops().getFirst();
    stalledLoop.setStalled(true);

    for (int nodeId = 1; nodeId <= senderCount; nodeId++) {
      ShardLoop sender = startNode(simulator, nodeId, 1).loops().getFirst();
      sender.messenger.setAddress(0, target.process().getHost().getAddress(PORT));
      for (int count = 0; count < 3; count++) {
        sender.sendTo(receiver.messenger.getLocalEndpoint(), 1 << 20);
        // Its arrival shows that the connection was read beyond the preceding MiB.
        sender.sendTo(observer.messenger.getLocalEndpoint(), 0);
      }
    }
    simulator.runFor(Duration.ofSeconds(2));
    int queuedMib = observer.received.size();
    stalledLoop.setStalled(false);
    simulator.runFor(TIMEOUT);

    assertThat(queuedMib).isBetween(1, 16);
    assertThat(receiver.received).hasSize(3 * senderCount);
  }

  @Test
  void shouldReportALocalOverflowToBothEndsAndNoOtherLoss() {
    Node node = startNode(simulator, 0, 1);
    startNode(simulator, 1, 1);
    ShardLoop sender = node.loops().getFirst();
    SimulatedLoop stalledLoop = node.process().createLoop("stalled");
    ShardLoop receiver = new ShardLoop(node.main().attachEndpoint(stalledLoop.getEnvironment(), 1));
    sender.sendTo(sender.counterpart, 0);

    overflowQueue(sender, receiver.messenger.getLocalEndpoint(), stalledLoop);

    assertThat(receiver.disconnectedPeers).containsOnly(sender.messenger.getLocalEndpoint());
    assertThat(sender.disconnectedPeers).containsOnly(receiver.messenger.getLocalEndpoint());
  }

  @Test
  void shouldReportAnOverflowBeforeTheMainLoopToOtherNodes() {
    Node node = startNode(simulator, 0, 1);
    ShardLoop receiver = startNode(simulator, 1, 1).loops().getFirst();
    ShardLoop sender =
        new ShardLoop(
            node.main().attachEndpoint(node.process().createLoop("sender").getEnvironment(), 1));
    sender.sendTo(receiver.messenger.getLocalEndpoint(), 0);
    simulator.runFor(TIMEOUT);

    // The queue holds the frames for all nodes, so any of them may be affected.
    overflowQueue(sender, Endpoint.ofNode(2), node.process());

    assertThat(sender.disconnectedPeers).contains(receiver.messenger.getLocalEndpoint());
    assertThat(receiver.disconnectedPeers).contains(sender.messenger.getLocalEndpoint());
  }

  @Test
  void shouldSpreadTheShardsThatOneOfThreeNodesLeads() {
    Messenger messenger = startNode(simulator, 0, LOOP_COUNT).main();

    assertThat(
            IntStream.range(0, 16)
                .mapToObj(rank -> messenger.getShardEndpoint(0, new ShardId(2, 3 * rank)))
                .collect(Collectors.groupingBy(endpoint -> endpoint, Collectors.counting())))
        .containsOnlyKeys(messenger.listShardEndpoints(0))
        .allSatisfy((_, shardCount) -> assertThat(shardCount).isBetween(3L, 5L));
  }

  @Property(tries = 100, seed = "1")
  void shouldSendNothingAfterAGapOfWhichTheEndpointDoesNotKnow(@ForAll long seed) {
    Simulator faulty = new Simulator(seed);
    Node first = startNode(faulty, 0, 1);
    Node second = startNode(faulty, 1, 1);
    ShardLoop sender = first.loops().getFirst();

    for (int step = 0; step < 300; step++) {
      if (faulty.getRandom().nextInt(20) == 0) {
        (faulty.getRandom().nextBoolean() ? first : second).process().resetConnections();
      }
      sender.sendTo(sender.counterpart, 10);
      faulty.runFor(Duration.ofNanos(1L << faulty.getRandom().nextInt(10, 27)));
    }
    faulty.runFor(TIMEOUT);
    sender.sendTo(sender.counterpart, 10);
    faulty.runFor(TIMEOUT);

    Numbered previous = new Numbered(-1, 0, ByteBuffer.allocate(0));
    for (Numbered message : second.loops().getFirst().received) {
      assertThat(message.sequence()).isGreaterThan(previous.sequence());
      if (message.sequence() > previous.sequence() + 1) {
        assertThat(message.lossCount()).isGreaterThan(previous.lossCount());
      }
      previous = message;
    }
    assertThat(previous.sequence()).isEqualTo(sender.nextSequence - 1);
  }

  private void overflowQueue(ShardLoop sender, Endpoint peer, SimulatedLoop consumingLoop) {
    int payloadBytes = 4 << 20;
    consumingLoop.setStalled(true);
    for (int bytes = 0; bytes <= TransportConfig.DEFAULT.maxQueuedBytes(); bytes += payloadBytes) {
      sender.sendTo(peer, payloadBytes);
      simulator.runFor(Duration.ofMillis(10));
    }
    consumingLoop.setStalled(false);
    simulator.runFor(TIMEOUT);
  }

  private static Node startNode(Simulator simulator, int nodeId, int loopCount) {
    SimulatedProcess process = simulator.getHost("host" + nodeId).startProcess();
    NetworkMessenger main =
        new NetworkMessenger(
            process.getEnvironment(),
            process.getNetwork(),
            Endpoint.ofNode(nodeId),
            TransportConfig.DEFAULT.withShardLoopCount(loopCount));
    main.listen(process.getHost().getAddress(PORT), process.getHost().getAddress(PORT));
    main.setAddress(1 - nodeId, new HostPort("host" + (1 - nodeId), PORT));
    List<ShardLoop> loops =
        main.listShardEndpoints(nodeId).stream()
            .map(
                endpoint ->
                    new ShardLoop(
                        main.attachEndpoint(process.getEnvironment(), endpoint.instance())))
            .toList();
    return new Node(process, main, loops);
  }
}
