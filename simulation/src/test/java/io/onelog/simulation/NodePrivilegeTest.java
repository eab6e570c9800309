package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.PeerIdentity;
import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.NodeDescriptor;
import io.onelog.metadata.NodeRole;
import io.onelog.metadata.StreamInfo;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.ScramCredential;
import io.onelog.metadata.access.User;
import io.onelog.metadata.protocol.AddressDeclaration;
import io.onelog.metadata.protocol.CommandRequest;
import io.onelog.metadata.protocol.Heartbeat;
import io.onelog.metadata.protocol.LossAcceptance;
import io.onelog.metadata.protocol.MetadataUpdate;
import io.onelog.metadata.state.CommandLane;
import io.onelog.metadata.state.ControllerRecord.CommandBatch;
import io.onelog.replication.protocol.RepairRequest;
import io.onelog.security.AuthenticationResult;
import io.onelog.security.AuthenticationResult.Refused;
import io.onelog.security.Scram;
import io.onelog.security.UserAuthenticator;
import io.onelog.server.Node;
import io.onelog.server.config.NodeConfigReader;
import io.onelog.session.protocol.ChannelHeartbeat;
import io.onelog.session.protocol.GatewayFrame;
import io.onelog.session.protocol.GatewayIds;
import io.onelog.session.protocol.SessionRequest;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedCluster;
import io.onelog.simulation.cluster.SimulatedNode;
import io.onelog.simulation.history.Coverage;
import io.onelog.stream.protocol.ChannelHeader;
import io.onelog.stream.protocol.RelayRequest;
import io.onelog.stream.protocol.SequenceList;
import io.onelog.stream.protocol.ShardBatch;
import io.onelog.stream.protocol.WriteRequest;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.NetworkMessenger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 is a gateway with a node's certificate, and node 4 one with a gateway's. */
class NodePrivilegeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final String COUNTER = "onelog.transport.unauthorized_messages";
  private static final String PASSWORD = "correct-password";
  private static final Command CREATE_ADMINISTRATOR =
      new Command.ChangeAccess(
          new AccessChange.CreateUser(
              new User(
                  "added",
                  List.of(AccessControl.ADMIN_ROLE),
                  new User.Login(Scram.hashPassword(PASSWORD, new Random(1)), false),
                  User.Quota.UNLIMITED,
                  0)));

  private final Simulator simulator = new Simulator(1);
  private final Simulation simulation =
      new Simulation(simulator, ClusterShape.createFixedShape(), new Coverage());
  private final SimulatedCluster cluster = simulation.getCluster();
  private final List<MetadataUpdate> mockUpdates = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void shouldRefuseChangesThatOnlyGatewayKeyAuthorizes(int gatewayId) {
    startCluster();
    ClusterMetadata before = cluster.getMetadata();

    for (Command command :
        List.of(
            CREATE_ADMINISTRATOR,
            new Command.SetDraining(0, true),
            new Command.SetVoter(0, false),
            Command.AcquireStopLease.createForced(0),
            new Command.DeleteStream(requireNonNull(before.getStreamByName("readings")).id()))) {
      assertThat(executeCommand(gatewayId, command).isOk()).as("%s", command).isFalse();
    }

    assertThat(executeCommand(gatewayId, new Command.Barrier()).isOk()).isTrue();
    assertThat(cluster.getMetadata().getAccessControl().getUser("added")).isNull();
    assertThat(cluster.getMetadata().getMembership().drainingIds()).isEmpty();
    assertThat(cluster.getMetadata().getMembership().stopLeases()).isEmpty();
    assertThat(cluster.getMetadata().getMembership().voters())
        .isEqualTo(before.getMembership().voters());
    assertThat(cluster.getMetadata().getStreamByName("readings")).isNotNull();
  }

  /** The gateway 9 has never registered, so only its certificate limits it. */
  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void shouldDropMessagesOfOtherRolesFromGatewayKey(int nodeId) {
    startCluster();
    getNode(3).destroy();
    NetworkMessenger mock =
        startMock(nodeId, nodeId == 3 ? PeerIdentity.Kind.NODE : PeerIdentity.Kind.GATEWAY);
    NodeDescriptor storageNode =
        new NodeDescriptor(
            nodeId, List.of(NodeRole.STORAGE), "", getAddress("mock"), null, null, null);
    ShardId shardId = cluster.getShardId(FixedScenario.COMMANDS);

    mock.send(mock.getShardEndpoint(0, shardId), new RepairRequest(shardId, 1, false));
    sendToVoters(mock, new LossAcceptance(List.of(1, 2)));
    sendToVoters(mock, new AddressDeclaration(1, getAddress("mock"), false));
    sendToVoters(mock, new Heartbeat(0, 1, true, true, 0, 0, 0, false));
    sendToVoters(mock, createRequest(nodeId, new Command.RegisterNode(storageNode, 1, 0)));
    sendToVoters(mock, createRequest(0, new Command.Barrier()));

    assertThat(countRefusals(0, "RepairRequest")).isOne();
    assertThat(countRefusals(0, "LossAcceptance")).isOne();
    assertThat(countRefusals(0, "AddressDeclaration")).isOne();
    assertThat(countRefusals(0, "Heartbeat")).isOne();
    assertThat(countRefusals(0, "CommandRequest")).isEqualTo(2);
    assertThat(mockUpdates).isEmpty();
  }

  /** The leader would store the epoch, and refuse that writer's publishes from then on. */
  @Test
  void shouldDropWritesAndSessionFramesThatNameAnotherNode() {
    startCluster();
    NetworkMessenger mock = startMock(9, PeerIdentity.Kind.GATEWAY);
    ShardId shardId = cluster.getShardId(FixedScenario.COMMANDS);
    ShardId sessionShardId = new ShardId(StreamInfo.SESSION_STREAM_ID, 0);
    long ownId = ChannelHeader.getEndpointWriterId(Endpoint.ofNode(9));

    for (WriteRequest request :
        List.of(
            createWriteRequest(shardId, ownId),
            createWriteRequest(
                shardId, ownId, ChannelHeader.getEndpointWriterId(Endpoint.ofNode(4))),
            createWriteRequest(shardId, ChannelHeader.getSessionShardWriterId(0)),
            createWriteRequest(shardId, ownId | 1),
            createWriteRequest(shardId, ownId | 1L << 60))) {
      mock.send(mock.getShardEndpoint(0, shardId), request);
    }
    for (int nodeId : List.of(9, 4)) {
      mock.send(
          mock.getShardEndpoint(0, sessionShardId),
          new GatewayFrame(GatewayIds.createGatewayId(nodeId, 0), List.of()));
    }
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(List.of(countRefusals(0, "WriteRequest"), countRefusals(0, "GatewayFrame")))
        .containsExactly(4L, 1L);
  }

  @Test
  void shouldDropSessionRequestsWithValuesOutOfRange() {
    startCluster();
    NetworkMessenger mock = startMock(9, PeerIdentity.Kind.GATEWAY);

    for (int index : List.of(-1, Integer.MAX_VALUE, 0)) {
      List<SessionRequest> requests =
          List.of(new SessionRequest.UseShard(1, new ShardId(1, index)));
      mock.send(
          mock.getShardEndpoint(0, new ShardId(StreamInfo.SESSION_STREAM_ID, 0)),
          new GatewayFrame(
              GatewayIds.createGatewayId(9, 0),
              List.of(new GatewayFrame.RequestBatch(0, 0, 1, 0, 0, 0, requests))));
    }
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(countRefusals(0, "GatewayFrame")).isEqualTo(2);
  }

  @Test
  void shouldDropMalformedWritesAndHeartbeats() {
    startCluster();
    NetworkMessenger mock = startMock(9, PeerIdentity.Kind.GATEWAY);
    ShardId shardId = cluster.getShardId(FixedScenario.COMMANDS);

    mock.send(mock.getShardEndpoint(0, shardId), new WriteRequest(ByteBuffer.allocate(1), 0));
    mock.send(Endpoint.ofRelay(0), new RelayRequest(ByteBuffer.allocate(2), 0));
    mock.send(
        mock.getShardEndpoint(0, shardId),
        new ChannelHeartbeat(0, new int[1], new long[0], new long[0], new long[0], false));
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(List.of("WriteRequest", "RelayRequest", "ChannelHeartbeat"))
        .allMatch(type -> countRefusals(0, type) == 1);
  }

  @Test
  void shouldRefuseKeyOfRemovedNodeAlsoAfterRestartWithoutController() {
    startCluster();
    getNode(3).destroy();
    simulator.runUntil(() -> !cluster.getMetadata().isAlive(3), TIMEOUT);
    assertThat(executeCommand(0, new Command.RemoveNode(3)).isOk()).isTrue();
    NetworkMessenger mock = startMock(3, PeerIdentity.Kind.NODE);

    sendToVoters(mock, new Heartbeat(0, 1, false, true, 0, 0, 0, false));
    assertThat(mockUpdates).isEmpty();

    cluster.getNodes().forEach(node -> node.getProcess().crash());
    getNode(0).start();
    simulator.runFor(Duration.ofMillis(500));
    sendToVoters(mock, new LossAcceptance(List.of(1, 2)));
    assertThat(countRefusals(0, "any")).isOne();
  }

  @Test
  void shouldStopRemovedNodeThatStartsAgain() {
    startCluster();
    getNode(4).getProcess().crash();
    simulator.runUntil(() -> !cluster.getMetadata().isAlive(4), TIMEOUT);
    assertThat(executeCommand(0, new Command.RemoveNode(4)).isOk()).isTrue();

    getNode(4).expectRefusal();
    getNode(4).start();

    simulator.runUntil(getNode(4)::wasRefused, TIMEOUT);
  }

  @Test
  void shouldVerifyPasswordOnGatewayWithoutItsKeysWhileAnyStorageNodeRuns() {
    startCluster();
    assertThat(executeCommand(0, CREATE_ADMINISTRATOR).isOk()).isTrue();

    assertThat(listKeys(4)).containsOnly("");
    assertThat(authenticate(4, "added", PASSWORD + "x")).isEqualTo(Refused.BAD_CREDENTIALS);
    assertThat(authenticate(4, "unknown", PASSWORD)).isEqualTo(Refused.BAD_CREDENTIALS);
    getNode(0).getProcess().pause();
    getNode(1).getProcess().crash();
    assertThat(authenticate(4, "added", PASSWORD))
        .isInstanceOf(AuthenticationResult.Accepted.class);
    getNode(2).getProcess().crash();
    assertThat(authenticate(4, "added", PASSWORD)).isEqualTo(Refused.UNAVAILABLE);
  }

  @Test
  void shouldLimitRegisteredGatewayOnceVersion4IsActive() {
    cluster.getNodes().forEach(node -> node.installBuild(ClusterVersion.V3));
    startCluster();
    assertThat(executeCommand(3, CREATE_ADMINISTRATOR).isOk()).isTrue();
    for (SimulatedNode node : cluster.getNodes()) {
      node.installBuild(ClusterVersion.V4);
      node.getProcess().crash();
      simulation.recover();
      assertThat(authenticate(3, "added", PASSWORD))
          .isInstanceOf(AuthenticationResult.Accepted.class);
    }
    assertThat(listKeys(3)).doesNotContain("");

    assertThat(executeCommand(0, new Command.FinalizeUpgrade(4)).isOk()).isTrue();
    simulation.recover();

    assertThat(listKeys(3)).containsOnly("");
    assertThat(authenticate(3, "added", PASSWORD))
        .isInstanceOf(AuthenticationResult.Accepted.class);
    assertThat(executeCommand(3, new Command.SetDraining(0, true)).isOk()).isFalse();
  }

  private void startCluster() {
    cluster.issueCertificates();
    simulation.recover();
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId);
  }

  private CommandResult executeCommand(int nodeId, Command command) {
    List<CommandResult> results = new ArrayList<>();
    getNode(nodeId).submitCommand(command, results::add);
    simulator.runUntil(() -> !results.isEmpty(), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(1));
    return results.getFirst();
  }

  private List<String> listKeys(int nodeId) {
    List<String> keys = new ArrayList<>();
    User user = requireNonNull(getNode(nodeId).getMetadata().getAccessControl().getUser("added"));
    for (ScramCredential credential : user.login().credentials()) {
      keys.addAll(List.of(credential.storedKey(), credential.serverKey()));
    }
    return keys;
  }

  private AuthenticationResult authenticate(int nodeId, String name, String password) {
    SimulatedProcess process = getNode(nodeId).getProcess();
    Node node = requireNonNull(getNode(nodeId).getNode());
    List<AuthenticationResult> results = new ArrayList<>();
    process.execute(
        () ->
            new UserAuthenticator(
                    process,
                    node.getAccessView(),
                    Runnable::run,
                    new Random(1),
                    node.getRemoteKeyVerifier())
                .authenticatePassword(name, password, "client", results::add));
    simulator.runUntil(() -> !results.isEmpty(), TIMEOUT);
    return results.getFirst();
  }

  /** Starts a process that has a key of {@code nodeId}, and sends only what a test gives it. */
  private NetworkMessenger startMock(int nodeId, PeerIdentity.Kind kind) {
    simulator
        .getNetwork()
        .setCertificate(getAddress("mock"), new PeerIdentity(kind, Integer.toString(nodeId), 0));
    SimulatedProcess process = simulator.getHost("mock").startProcess();
    process.getEnvironment().getVersionGate().markActive(ClusterVersion.NEWEST);
    NetworkMessenger mock =
        new NetworkMessenger(
            process.getEnvironment(),
            process.getNetwork(),
            Endpoint.ofNode(nodeId),
            requireNonNull(getNode(0).getNode()).getConfig().modules().transport());
    mock.register(MetadataUpdate.class, (_, update) -> mockUpdates.add(update));
    for (int voterId = 0; voterId < 3; voterId++) {
      mock.setAddress(voterId, getAddress(getNode(voterId).getHost().getName()));
    }
    simulator.runFor(Duration.ofSeconds(1));
    return mock;
  }

  private void sendToVoters(NetworkMessenger mock, Message message) {
    for (int voterId = 0; voterId < 3; voterId++) {
      mock.send(Endpoint.ofNode(voterId), message);
    }
    simulator.runFor(Duration.ofSeconds(1));
  }

  private long countRefusals(int nodeId, String type) {
    return (long)
        getNode(nodeId)
            .getProcess()
            .getEnvironment()
            .metrics()
            .counter(COUNTER, "type", type)
            .count();
  }

  private static CommandRequest createRequest(int nodeId, Command command) {
    return new CommandRequest(
        new CommandBatch(nodeId, 1, CommandLane.CLUSTER, 1, 0, List.of(command)),
        1,
        List.of(Long.MAX_VALUE));
  }

  private static HostPort getAddress(String host) {
    return new HostPort(host, NodeConfigReader.DEFAULT_CLUSTER_PORT);
  }

  /** Returns a request with one empty shard batch for each of {@code writerIds}. */
  private static WriteRequest createWriteRequest(ShardId shardId, long... writerIds) {
    WireWriter output = new WireWriter();
    for (long writerId : writerIds) {
      ChannelHeader.writeChannel(output, shardId.streamId(), shardId.index(), writerId, 1L << 40);
      ShardBatch.writeClock(output, 0, 0, 0, 0);
      ShardBatch.writeHeader(output, 0, 0, 0, 0, SequenceList.EMPTY, 0);
    }
    return new WriteRequest(ByteBuffer.wrap(output.toByteArray()), 0);
  }
}
