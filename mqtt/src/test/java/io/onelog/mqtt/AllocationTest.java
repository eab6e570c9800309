package io.onelog.mqtt;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.stream.client.PublishClient;
import io.onelog.stream.client.PublishListener;
import io.onelog.stream.client.PublishOutcome;
import io.onelog.stream.mapping.Publication;
import io.onelog.testkit.Simulator;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Drives a connection directly, between a socket and a publish client that allocate nothing. */
class AllocationTest {
  private static final ShardId SHARD = new ShardId(1, 0);
  private static final int READING_COUNT = 4_000;

  private final CountingSocket socket = new CountingSocket();
  private final SingleWritePublishClient publisher = new SingleWritePublishClient();
  private final Simulator simulator = new Simulator(1);
  private final Environment environment =
      simulator.getHost("gateway").startProcess().getEnvironment();

  @ParameterizedTest
  @CsvSource({
    "MQTT_5, 1, false",
    "MQTT_5, 2, false",
    "MQTT_3_1_1, 1, false",
    "MQTT_3_1_1, 2, false",
    "MQTT_5, 2, true",
    "MQTT_3_1_1, 1, true"
  })
  void shouldNotAllocatePerReading(ProtocolVersion version, int qos, boolean authenticates) {
    NettyCodec codec = new NettyCodec(version);
    MqttConnection connection =
        connect(
            codec.encode(GatewayFixture.createLogin(version, "d42", "d42", "password").build()),
            authenticates);
    List<ByteBuffer> packets = new ArrayList<>();
    packets.add(codec.encode(TestClient.createPublish("devices/d42/readings", qos, 1).build()));
    if (qos == 2) {
      packets.add(ByteBuffer.wrap(new byte[] {0x62, 2, 0, 1}));
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    sendReadings(connection, packets);
    socket.writeCount = 0;

    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    sendReadings(connection, packets);
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - bytesBefore;

    assertThat(socket.writeCount).isEqualTo(READING_COUNT * qos);
    assertThat(allocatedBytes / READING_COUNT).isZero();
  }

  private MqttConnection connect(ByteBuffer connectPacket, boolean authenticates) {
    MutableMetadataView metadata = new MutableMetadataView();
    metadata.publish(new ClusterMetadataBuilder().addNodes(3).addInitialStreams(1).build());
    List<FakeSession> sessions = new ArrayList<>();
    GatewayContext context =
        new GatewayContext(
            environment,
            MqttConfig.DEFAULT,
            publisher,
            new FakeSessionClient(sessions, new ArrayList<>()),
            authenticates ? GatewayFixture.createAuthenticator(environment, metadata, null) : null,
            new ClientHistory(),
            () -> {});
    MqttConnection connection = new MqttConnection(context, socket);
    context.connections.add(connection);
    connection.onData(connectPacket);
    simulator.runUntil(() -> !sessions.isEmpty(), Duration.ofSeconds(1));
    sessions.getFirst().accept(SHARD);
    return connection;
  }

  private void sendReadings(MqttConnection connection, List<ByteBuffer> packets) {
    for (int i = 0; i < READING_COUNT * packets.size(); i++) {
      environment.loop().getWorkBudget().reset();
      connection.onData(packets.get(i % packets.size()).rewind());
      publisher.listener.onComplete(publisher.token, PublishOutcome.COMMITTED);
    }
  }

  private static final class SingleWritePublishClient implements PublishClient {
    PublishListener listener;
    int token;

    @Override
    public ShardId resolve(Publication publication) {
      return SHARD;
    }

    @Override
    public boolean hasCapacity(ShardId shard) {
      return true;
    }

    @Override
    public void awaitCapacity(ShardId shard, Runnable callback) {
      throw new AssertionError("every shard has capacity");
    }

    @Override
    public boolean publish(
        ShardId shard,
        Publication publication,
        long sessionId,
        long connectionEpoch,
        int packetId,
        PublishListener listener,
        int token) {
      release(shard, sessionId, connectionEpoch, packetId, listener, token);
      return true;
    }

    @Override
    public boolean mayShareTopic(ShardId shard, ShardId otherShard) {
      return false;
    }

    @Override
    public void probe(
        ShardId shard,
        long sessionId,
        long connectionEpoch,
        int packetId,
        PublishListener listener,
        int token) {
      throw new AssertionError("no shards share a topic");
    }

    @Override
    public void release(
        ShardId shard,
        long sessionId,
        long connectionEpoch,
        int packetId,
        PublishListener listener,
        int token) {
      this.listener = listener;
      this.token = token;
    }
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
