package io.onelog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.VersionGate;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.migration.UnversionedPeerProbe;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkMessengerTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int PORT = 7000;

  @TypeId(100)
  record Numbered(int sequence, ByteBuffer payload) implements Message {}

  private static final class Peer implements PeerListener {
    final SimulatedProcess process;
    final NetworkMessenger messenger;
    final List<Integer> received = new ArrayList<>();
    int disconnectCount;
    boolean refused;
    int nextSequence;

    Peer(Simulator simulator, int nodeId, int instance) {
      this(simulator, nodeId, instance, "host" + nodeId);
    }

    Peer(Simulator simulator, int nodeId, int instance, String hostName) {
      this(simulator, nodeId, instance, hostName, new VersionGate("new", ClusterVersion.V2));
    }

    Peer(Simulator simulator, int nodeId, int instance, String hostName, VersionGate gate) {
      process = simulator.getHost(hostName).startProcess();
      process.getEnvironment().getShared(VersionGate.class, () -> gate);
      messenger =
          new NetworkMessenger(
              process.getEnvironment(),
              process.getNetwork(),
              new Endpoint(nodeId, instance),
              TransportConfig.DEFAULT);
      if (instance == 0) {
        messenger.listen(process.getHost().getAddress(PORT), process.getHost().getAddress(PORT));
      }
      messenger.setAddress(0, new HostPort("host0", PORT));
      messenger.setAddress(1, new HostPort("host1", PORT));
      messenger.register(Numbered.class, (_, message) -> received.add(message.sequence()));
      messenger.addListener(this);
    }

    void sendTo(Peer peer) {
      messenger.send(
          peer.messenger.getLocalEndpoint(),
          new Numbered(nextSequence++, ByteBuffer.allocate(100)));
    }

    @Override
    public void onDisconnected(Endpoint peer) {
      disconnectCount++;
    }

    @Override
    public void onConnectionRefused(Endpoint peer) {
      refused = true;
    }
  }

  private final Simulator simulator = new Simulator(1);
  private final Peer first = new Peer(simulator, 0, 0);
  private final Peer second = new Peer(simulator, 1, 0);

  @Test
  void shouldDeliverToOlderBuildUntilLaterVersionIsPrepared() {
    Peer older = restartSecondOnOlderBuild();

    first.sendTo(older);
    older.sendTo(first);
    simulator.runFor(TIMEOUT);

    assertThat(older.received).containsExactly(0);
    assertThat(first.received).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void shouldNameVersionsOnBothSidesOfRefusedHandshake(boolean isOlderDialing) {
    Peer older = restartSecondOnOlderBuild();
    first.process.getEnvironment().getVersionGate().markPrepared(ClusterVersion.V2);

    (isOlderDialing ? older : first).sendTo(isOlderDialing ? first : older);
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(first.received).isEmpty();
    assertThat(older.received).isEmpty();
    assertThat(first.messenger.getIncompatibleNodes().get(1))
        .isEqualTo(
            "its build old supports cluster versions up to 1, and the cluster needs version 2");
    assertThat(older.messenger.getIncompatibleNodes().get(0))
        .contains("build new at cluster version 2", "build old supports versions up to 1");
  }

  @Test
  void shouldNameBuildWithoutClusterVersions() {
    // The handshake of node 1 at host1:7000 with node 0.
    byte[] hello =
        HexFormat.of().parseHex("00000018000100000000889ce2f4090200000105686f737431b06d08");
    second
        .process
        .getNetwork()
        .connect(
            new HostPort("host0", PORT),
            connection -> {
              connection.write(ByteBuffer.wrap(hello));
              return second.messenger.trackConnection(connection, null);
            },
            _ -> {});
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(first.messenger.getIncompatibleNodes().get(1))
        .contains("without cluster versions", "stop all nodes");
  }

  @Test
  void shouldFindPeerThatSelectsConnectionWithUnversionedHandshake() {
    SimulatedProcess oldNode = simulator.getHost("host2").startProcess();
    HostPort address = oldNode.getHost().getAddress(PORT);
    byte[] pingAndSelect = HexFormat.of().parseHex("00000006000300000000000000080002000000000202");
    oldNode
        .getNetwork()
        .listen(
            address,
            connection -> {
              connection.write(ByteBuffer.wrap(pingAndSelect));
              return new ConnectionHandler() {
                @Override
                public void onData(ByteBuffer data) {
                  data.position(data.limit());
                }

                @Override
                public void onClosed() {}
              };
            });
    List<OptionalInt> results = new ArrayList<>();

    UnversionedPeerProbe.findUnversionedPeer(
        second.process,
        second.process.getNetwork(),
        1,
        4,
        Map.of(0, new HostPort("host0", PORT), 2, address),
        results::add);
    simulator.runFor(TIMEOUT);

    assertThat(results).containsExactly(OptionalInt.of(2));
  }

  @Test
  void shouldNotTakeCurrentBuildForUnversionedPeer() {
    List<OptionalInt> results = new ArrayList<>();

    UnversionedPeerProbe.findUnversionedPeer(
        second.process,
        second.process.getNetwork(),
        1,
        4,
        Map.of(0, new HostPort("host0", PORT)),
        results::add);
    simulator.runFor(Duration.ofMillis(500));

    assertThat(results).containsExactly(OptionalInt.empty());
    assertThat(first.messenger.getIncompatibleNodes()).isEmpty();
  }

  @Test
  void shouldDeliverBothWaysWhenBothSidesDialAtOnce() {
    first.sendTo(second);
    second.sendTo(first);
    first.sendTo(second);
    simulator.runFor(TIMEOUT);
    assertThat(second.received).containsExactly(0, 1);
    assertThat(first.received).containsExactly(0);
    assertThat(first.disconnectCount + second.disconnectCount).isZero();
  }

  @Test
  void shouldRefuseSecondProcessAtAnotherAddressWhileNodeIsConnected() {
    first.sendTo(second);
    simulator.runFor(TIMEOUT);
    Peer copy = new Peer(simulator, 0, 0, "copy");
    copy.messenger.setAddress(0, new HostPort("copy", PORT));

    copy.sendTo(second);
    copy.messenger.send(Endpoint.ofNode(1), Lane.BULK, new Numbered(7, ByteBuffer.allocate(1)));
    simulator.runFor(TIMEOUT);
    assertThat(second.received).containsExactly(0);
    assertThat(first.disconnectCount).isZero();

    first.process.crash();
    simulator.runFor(TIMEOUT);
    second.messenger.setAddress(0, new HostPort("copy", PORT));
    copy.sendTo(second);
    simulator.runFor(TIMEOUT);
    assertThat(second.received).containsExactly(0, 1);
  }

  @Test
  void shouldRefuseCopyThatConnectsBeforeRunningOriginal() {
    Peer copy = new Peer(simulator, 0, 0, "copy");
    copy.messenger.setAddress(0, new HostPort("copy", PORT));

    sendTwice(copy, second);

    assertThat(second.received).isEmpty();
  }

  @Test
  void shouldRefuseCopyWhileOriginalIsUnreachable() {
    Peer copy = new Peer(simulator, 0, 0, "copy");
    copy.messenger.setAddress(0, new HostPort("copy", PORT));
    first.process.pause();

    sendTwice(copy, second);

    assertThat(second.received).isEmpty();
    assertThat(second.messenger.getIncompatibleNodes().get(0)).contains("set-address 0 copy:");
  }

  @Test
  void shouldAcceptNodeThatAdvertisesAliasOfKnownAddress() {
    first.messenger.setAddress(0, new HostPort("alias", PORT));

    sendTwice(first, second);
    first.messenger.send(Endpoint.ofNode(1), Lane.BULK, new Numbered(7, ByteBuffer.allocate(1)));
    simulator.runFor(TIMEOUT);

    assertThat(second.received).containsExactly(1, 7);
    assertThat(first.disconnectCount).isOne();
  }

  @Test
  void shouldConnectNodesThatBothAdvertiseAliases() {
    first.messenger.setAddress(0, new HostPort("alias0", PORT));
    second.messenger.setAddress(1, new HostPort("alias1", PORT));

    sendTwice(first, second);

    assertThat(second.received).containsExactly(1);
  }

  @Test
  void shouldAcceptNodeWithoutDataDirectoryAtAnotherAddress() {
    second.messenger.setMovableAddress(0, new HostPort("host0", PORT));
    first.process.crash();
    Peer moved = new Peer(simulator, 0, 0, "moved");
    moved.messenger.setAddress(0, new HostPort("moved", PORT));

    sendTwice(moved, second);

    assertThat(second.received).containsExactly(0, 1);
  }

  /** The first connection from an unknown address is closed while the known one is probed. */
  private void sendTwice(Peer sender, Peer receiver) {
    for (int attempt = 0; attempt < 2; attempt++) {
      sender.sendTo(receiver);
      simulator.runFor(TIMEOUT);
    }
  }

  @Test
  void shouldDeliverToItselfAsynchronously() {
    first.sendTo(first);
    assertThat(first.received).isEmpty();
    simulator.runFor(TIMEOUT);
    assertThat(first.received).containsExactly(0);
  }

  @Test
  void shouldReachGatewayOnlyAfterItHasSent() {
    Peer gateway = new Peer(simulator, 2, 1);
    first.sendTo(gateway);
    // The loss is reported for the gateway and for its node's main loop.
    simulator.runUntil(() -> first.disconnectCount == 2, TIMEOUT);
    gateway.sendTo(first);
    simulator.runUntil(() -> !first.received.isEmpty(), TIMEOUT);
    first.sendTo(gateway);
    simulator.runFor(TIMEOUT);
    assertThat(gateway.received).containsExactly(1);
  }

  @Test
  void shouldReportRefusalAfterCrashButNotAfterPartition() {
    first.sendTo(second);
    simulator.runFor(TIMEOUT);
    simulator.getNetwork().partition(List.of("host0"), List.of("host1"));
    simulator.runFor(TIMEOUT);
    assertThat(first.disconnectCount).isPositive();
    assertThat(first.refused).isFalse();
    simulator.getNetwork().heal();
    first.sendTo(second);
    simulator.runFor(TIMEOUT);
    second.process.crash();
    simulator.runUntil(() -> first.refused, Duration.ofMillis(2));
  }

  @Test
  void shouldCloseConnectionThatClaimsOversizedFrame() {
    AtomicBoolean closed = new AtomicBoolean();
    second
        .process
        .getNetwork()
        .connect(
            new HostPort("host0", PORT),
            connection -> {
              connection.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, 1 << 20));
              return new ConnectionHandler() {
                @Override
                public void onData(ByteBuffer data) {}

                @Override
                public void onClosed() {
                  closed.set(true);
                }
              };
            },
            _ -> {});
    simulator.runUntil(closed::get, Duration.ofMillis(10));
    assertThat(
            first
                .process
                .getEnvironment()
                .metrics()
                .counter("onelog.transport.malformed_frames")
                .count())
        .isEqualTo(1);
  }

  @Property(tries = 200, seed = "1")
  void shouldKeepOrderAndReportEveryLossUnderFaults(@ForAll long seed) {
    Simulator faulty = new Simulator(seed);
    faulty.getNetwork().setDelay(Duration.ZERO, Duration.ofMillis(80));
    List<Peer> peers = List.of(new Peer(faulty, 0, 0), new Peer(faulty, 1, 0));
    for (int step = 0; step < 200; step++) {
      int index = faulty.getRandom().nextInt(2);
      switch (faulty.getRandom().nextInt(30)) {
        case 0 -> peers.get(index).process.resetConnections();
        case 1 -> faulty.getNetwork().blockLink("host" + index, "host" + (1 - index));
        case 2, 3, 4 -> faulty.getNetwork().heal();
        default -> peers.get(index).sendTo(peers.get(1 - index));
      }
      faulty.runFor(Duration.ofMillis(faulty.getRandom().nextInt(200)));
    }
    faulty.getNetwork().heal();
    faulty.runFor(TIMEOUT);
    peers.get(0).sendTo(peers.get(1));
    peers.get(1).sendTo(peers.get(0));
    faulty.runFor(TIMEOUT);
    for (int index = 0; index < 2; index++) {
      Peer sender = peers.get(index);
      List<Integer> received = peers.get(1 - index).received;
      assertThat(received).isSorted().doesNotHaveDuplicates().endsWith(sender.nextSequence - 1);
      long gapCount =
          IntStream.range(1, received.size())
              .filter(i -> received.get(i) != received.get(i - 1) + 1)
              .count();
      assertThat((long) sender.disconnectCount).isGreaterThanOrEqualTo(gapCount);
    }
  }

  private Peer restartSecondOnOlderBuild() {
    second.process.crash();
    return new Peer(simulator, 1, 0, "host1", new VersionGate("old", ClusterVersion.V1));
  }
}
