package io.onelog.mqtt;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.RateLimit;
import io.onelog.metadata.MetadataView;
import io.onelog.metadata.MutableMetadataView;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.testing.ClusterMetadataBuilder;
import io.onelog.mqtt.codec.NettyCodec;
import io.onelog.mqtt.codec.ProtocolVersion;
import io.onelog.security.Authorizer;
import io.onelog.security.UserAuthenticator;
import io.onelog.security.device.JwtAuthenticator;
import io.onelog.security.device.JwtConfig;
import io.onelog.security.device.PasswordDigester;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executor;

/** A gateway with small limits and fake back ends, on a simulated network. */
final class GatewayFixture {
  static final int RECEIVE_MAXIMUM = 4;
  static final int MAX_CONNECTIONS = 6;
  static final MqttConfig CONFIG =
      new MqttConfig(
          new MqttConfig.ClientLimits(
              2000,
              500,
              20,
              40,
              5,
              RECEIVE_MAXIMUM,
              20,
              2,
              600,
              RateLimit.DEFAULT,
              new RateLimit(1000, 10, 1 << 20)),
          new MqttConfig.Capacity(
              MAX_CONNECTIONS, 2, 2, 2000, 3000, 10_000, 10_000_000, 10_000_000),
          MqttConfig.Timeouts.DEFAULT,
          new MqttConfig.Features(false, false, List.of("forbidden")));

  final Simulator simulator = new Simulator(1);
  final SimulatedProcess process = simulator.getHost("gateway").startProcess();
  boolean isMetadataUpToDate = true;
  Executor hashWorkers = Runnable::run;
  final MutableMetadataView metadata = new MutableMetadataView(_ -> isMetadataUpToDate);
  final ClusterMetadataBuilder cluster = new ClusterMetadataBuilder();
  final FakePublishClient publisher = new FakePublishClient();
  final List<FakeSession> sessions = new ArrayList<>();
  final List<String> announcedClientIds = new ArrayList<>();
  final List<String> queuedClientIds = new ArrayList<>();
  final MqttGateway gateway;

  final SimulatedProcess clientProcess = simulator.getHost("client").startProcess();
  private final HostPort address = process.getHost().getAddress(1883);

  GatewayFixture() {
    this(CONFIG);
  }

  GatewayFixture(MqttConfig config) {
    this(config, false, null);
  }

  /** If it {@code authenticates}, the cluster has its initial streams, of which 1 is readings. */
  GatewayFixture(MqttConfig config, boolean authenticates, JwtConfig jwt) {
    simulator.getNetwork().setWindowBytes(4096);
    metadata.publish(
        (authenticates ? cluster.addNodes(3).addInitialStreams(1) : cluster.addNodes(1)).build());
    gateway =
        new MqttGateway(
            process.getEnvironment(),
            config,
            0,
            metadata,
            publisher,
            new FakeSessionClient(sessions, announcedClientIds, queuedClientIds),
            authenticates
                ? createAuthenticator(
                    process.getEnvironment(), metadata, jwt, task -> hashWorkers.execute(task))
                : null,
            new ClientHistory());
    startListening();
  }

  void startListening() {
    gateway.listen(process.getNetwork(), address);
  }

  static ClientAuthenticator createAuthenticator(
      Environment environment, MetadataView view, JwtConfig jwt) {
    return createAuthenticator(environment, view, jwt, Runnable::run);
  }

  private static ClientAuthenticator createAuthenticator(
      Environment environment, MetadataView view, JwtConfig jwt, Executor hashWorkers) {
    return new ClientAuthenticator(
        environment,
        new Authorizer(view),
        new UserAuthenticator(environment.loop(), view, hashWorkers, new Random(1)),
        PasswordDigester.WITHOUT_PEPPER,
        jwt == null
            ? null
            : new JwtAuthenticator(
                environment, jwt, () -> Files.readString(jwt.keysFile()), Runnable::run));
  }

  static MqttMessageBuilders.ConnectBuilder createLogin(
      ProtocolVersion version, String clientId, String userName, String password) {
    return NettyCodec.createConnect(version, clientId)
        .username(userName)
        .password(password.getBytes(UTF_8));
  }

  void changeAccess(AccessChange change) {
    cluster.changeAccess(change);
    metadata.publish(cluster.build());
  }

  void settleNetwork() {
    simulator.runFor(Duration.ofMillis(50));
  }

  void advanceSeconds(int seconds) {
    simulator.runFor(Duration.ofSeconds(seconds));
  }

  /** Returns the session of the latest CONNECT. */
  FakeSession getSession() {
    return sessions.getLast();
  }

  TestClient openSocket(ProtocolVersion version) {
    List<TestClient> clients = new ArrayList<>();
    clientProcess
        .getNetwork()
        .connect(
            address,
            socket -> {
              clients.add(new TestClient(socket, version, this::settleNetwork));
              return clients.getFirst();
            },
            failure -> {
              throw new AssertionError(failure);
            });
    settleNetwork();
    return clients.getFirst();
  }

  /** Sends a CONNECT and leaves it unanswered. */
  TestClient sendConnect(ProtocolVersion version, String clientId) {
    TestClient client = openSocket(version);
    client.send(NettyCodec.createConnect(version, clientId).build());
    return client;
  }

  /** Connects with a session that ends with the connection. */
  TestClient connect(ProtocolVersion version) {
    return connect(version, NettyCodec.createConnect(version, "d42").build());
  }

  TestClient connectDurably(ProtocolVersion version, ShardId... usedShards) {
    return connect(
        version,
        NettyCodec.createConnect(version, "d42")
            .cleanSession(false)
            .properties(TestClient.createProperties(MqttProperties.SESSION_EXPIRY_INTERVAL, 60))
            .build(),
        usedShards);
  }

  TestClient connect(ProtocolVersion version, MqttMessage connect, ShardId... usedShards) {
    TestClient client = openSocket(version);
    client.send(connect);
    getSession().accept(usedShards);
    assertThat(client.takeEvents())
        .containsExactly(
            usedShards.length > 0 && version != ProtocolVersion.MQTT_3_1
                ? "CONNACK present"
                : "CONNACK");
    return client;
  }

  double getCount(String name, String... tags) {
    return process
        .getEnvironment()
        .metrics()
        .find("onelog.mqtt." + name)
        .tags(tags)
        .counters()
        .stream()
        .mapToDouble(Counter::count)
        .sum();
  }
}
