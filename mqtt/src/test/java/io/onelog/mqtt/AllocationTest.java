package io.onelog.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.metadata.ClusterSettings;
import io.onelog.metadata.testing.SimulatedMetadataCluster.Node;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.replication.RetentionGuard;
import io.onelog.replication.testing.SimulatedReplicationCluster;
import io.onelog.replication.testing.SimulatedReplicationCluster.Options;
import io.onelog.replication.testing.SimulatedReplicationCluster.StorageNode;
import io.onelog.session.SessionInfo;
import io.onelog.stream.client.FenceClient;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishConfig;
import io.onelog.stream.mapping.Partitioner;
import io.onelog.stream.protocol.ConnectionEpochs;
import io.onelog.stream.record.Slice;
import io.onelog.stream.server.StreamService;
import io.onelog.stream.server.StreamServiceConfig;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Drives connections through the real publish client to the leaders' entries, and back to the
 * acknowledgments. Only the device sockets and the session shards are fakes.
 */
class AllocationTest {
  private static final int GATEWAY_NODE_ID = 3;
  private static final int SHARD_COUNT = 96;
  private static final int DEVICE_COUNT = 192;
  private static final int WARM_UP_ROUND_COUNT = 10;
  private static final int MEASURED_ROUND_COUNT = 10;

  /** A frame and its latency samples take about 200. One object per shard batch would add 220. */
  private static final int MAX_BYTES_PER_FRAME = 400;

  private final CountingSocket socket = new CountingSocket();
  private final Simulator simulator = new Simulator(1);
  private final AllocationMeter meter = new AllocationMeter();
  private final List<StreamService> services = new ArrayList<>();
  private final List<FakeSession> sessions = new ArrayList<>();
  private final List<MqttConnection> connections = new ArrayList<>();
  private final SimulatedReplicationCluster cluster =
      new SimulatedReplicationCluster(
          simulator,
          Options.DEFAULT.withSettings(ClusterSettings.DEFAULT.withShardCounts(SHARD_COUNT, 1)),
          this::startStreamService);

  @ParameterizedTest
  @CsvSource({
    "MQTT_5, 1, false",
    "MQTT_5, 2, false",
    "MQTT_3_1_1, 1, false",
    "MQTT_3_1_1, 2, false",
    "MQTT_5, 2, true",
    "MQTT_3_1_1, 1, true"
  })
  void shouldNotAllocatePerReadingOrShardBatch(
      ProtocolVersion version, int qos, boolean authenticates) {
    cluster.start();
    GatewayContext context = startGateway(authenticates);
    NettyCodec codec = new NettyCodec(version);
    FenceClient fences = services.getFirst().createFenceClient(0, 1);
    List<ByteBuffer> publishes = new ArrayList<>();
    for (int sessionId = 1; sessionId <= DEVICE_COUNT; sessionId++) {
      connectDevice(context, version, fences, sessionId);
      publishes.add(
          codec.encode(
              TestClient.createPublish("devices/d" + sessionId + "/readings", qos, 1).build()));
    }
    List<ByteBuffer> releases =
        Collections.nCopies(DEVICE_COUNT, ByteBuffer.wrap(new byte[] {0x62, 2, 0, 1}));

    for (int round = -WARM_UP_ROUND_COUNT; round < MEASURED_ROUND_COUNT; round++) {
      if (round == 0) {
        meter.resetCounts();
      }
      sendRound(context, qos == 2 && round % 2 != 0 ? releases : publishes);
    }

    assertThat(meter.getAllocatedBytes()).isLessThan(meter.getFrameCount() * MAX_BYTES_PER_FRAME);
  }

  private void startStreamService(StorageNode node) {
    StreamService service =
        new StreamService(
            node.getEnvironment(),
            StreamServiceConfig.DEFAULT,
            meter.wrapMessenger(node.messenger()),
            node.metadataClient(),
            node.replication(),
            null,
            null);
    node.replication()
        .start(
            (replica, stream) ->
                meter.wrapStateMachine(service.createStateMachine(replica, stream)),
            RetentionGuard.NONE);
    services.add(service);
  }

  private GatewayContext startGateway(boolean authenticates) {
    Node node = cluster.getMetadataCluster().startNode(GATEWAY_NODE_ID);
    Environment environment =
        node.getEnvironment().withLoop(meter.wrapLoop(node.getEnvironment().loop()));
    cluster.getMetadataCluster().waitUntilReady();
    return new GatewayContext(
        environment,
        MqttConfig.DEFAULT,
        PublishClient.create(
            environment,
            PublishConfig.DEFAULT,
            meter.wrapMessenger(node.messenger()),
            node.getClient()),
        new FakeSessionClient(sessions, new ArrayList<>(), new ArrayList<>()),
        authenticates
            ? GatewayFixture.createAuthenticator(environment, node.getClient(), null)
            : null,
        new ClientHistory(),
        () -> {});
  }

  private void connectDevice(
      GatewayContext context, ProtocolVersion version, FenceClient fences, int sessionId) {
    String clientId = "d" + sessionId;
    MqttConnection connection = new MqttConnection(context, socket);
    context.connections.add(connection);
    connections.add(connection);
    connection.onData(
        new NettyCodec(version)
            .encode(GatewayFixture.createLogin(version, clientId, clientId, "password").build()));
    waitUntil(() -> sessions.size() == sessionId);
    ShardId shard =
        new ShardId(
            cluster.getMetadata().getStreamByName("readings").id(),
            Partitioner.selectShard(new Slice().wrap(clientId.getBytes(UTF_8)), SHARD_COUNT));
    long epoch = ConnectionEpochs.getNextEpoch(0, 0);
    AtomicBoolean isOpen = new AtomicBoolean();
    fences.openSession(shard, sessionId, epoch, () -> isOpen.set(true));
    waitUntil(isOpen::get);
    sessions
        .getLast()
        .listener
        .onConnected(new SessionInfo(true, sessionId, epoch, 3600, List.of(shard)));
  }

  /** Gives each connection its packet, and waits for all acknowledgments. */
  private void sendRound(GatewayContext context, List<ByteBuffer> packets) {
    socket.writeCount = 0;
    meter.runCounted(
        () -> {
          context.loop.getWorkBudget().reset();
          for (int index = 0; index < DEVICE_COUNT; index++) {
            connections.get(index).onData(packets.get(index).rewind());
          }
        });
    waitUntil(() -> socket.writeCount == DEVICE_COUNT);
  }

  private void waitUntil(BooleanSupplier condition) {
    simulator.runUntil(condition, Duration.ofSeconds(10));
  }

  private static final class CountingSocket implements Connection {
    int writeCount;

    @Override
    public void write(ByteBuffer data) {
      writeCount++;
    }

    @Override
    public long getQueuedBytes() {
      return 0;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
      throw new AssertionError("no queue is full");
    }

    @Override
    public void close() {
      throw new AssertionError("the input is valid");
    }

    @Override
    public void abort() {
      close();
    }

    @Override
    public HostPort getRemoteAddress() {
      return new HostPort("client", 1);
    }
  }
}
