package io.onelog.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.access.AccessChange;
import io.onelog.metadata.access.AccessControl;
import io.onelog.metadata.access.AccessOperation;
import io.onelog.metadata.access.AccessRule;
import io.onelog.metadata.access.Resource;
import io.onelog.metadata.access.Subject;
import io.onelog.security.device.PasswordDigester;
import io.onelog.session.CredentialChange;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.cluster.SimulatedNode;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nodes 3 and 4 are the gateways, and by default node 0 takes the operator's request. */
class AccessEnforcementTest {
  private static final Duration TIMEOUT = Duration.ofMillis(300);
  private static final List<String> GATEWAY_HOSTS = List.of("node3", "node4");

  /** An MQTT 3.1.1 CONNECT of the client id "r", without keep-alive. */
  private static final String CONNECT_HEX = "100d00044d51545404020000000172";

  private final FixedScenario scenario = new FixedScenario();
  private boolean isClosed;
  private int requestNodeId;
  private int receivedBytes;
  private Duration withdrawalAge = Duration.ZERO;
  private @Nullable Connection deviceSocket;

  @BeforeEach
  void connectDevice() {
    sendConnect(ClusterShape.MQTT_PORT, CONNECT_HEX);
  }

  private void sendConnect(int port, String connectHex) {
    isClosed = false;
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onData(ByteBuffer data) {
            receivedBytes += data.remaining();
            data.position(data.limit());
          }

          @Override
          public void onClosed() {
            isClosed = true;
          }
        };
    scenario
        .simulator
        .getHost("device")
        .startProcess()
        .getNetwork()
        .connect(
            new HostPort("node3", port),
            socket -> {
              deviceSocket = socket;
              socket.write(ByteBuffer.wrap(HexFormat.of().parseHex(connectHex)));
              return handler;
            },
            failure -> {
              throw new UncheckedIOException(failure);
            });
    scenario.simulator.runFor(Duration.ofSeconds(1));
    assertThat(isClosed).isFalse();
  }

  @Test
  void shouldReportGatewaysThatAreCutOffUntilTheyHaveClosedTheConnection() {
    scenario.simulator.getNetwork().partition(GATEWAY_HOSTS, List.of("node0", "node1", "node2"));
    assertThat(enforceRevocation()).containsExactly(3, 4);
    assertThat(isClosed).isFalse();

    scenario.simulation.recover();

    assertThat(enforceRevocation()).isEmpty();
    assertThat(isClosed).isTrue();
  }

  @Test
  void shouldCloseConnectionOnGatewayThatReachesOnlyTheAskingNode() {
    scenario.simulator.getNetwork().partition(GATEWAY_HOSTS, List.of("node1", "node2"));

    assertThat(enforceRevocation()).isEmpty();
    assertThat(isClosed).isTrue();
  }

  @Test
  void shouldReportGatewayPendingWhileClosedConnectionHasUnfinishedWrite() {
    requestNodeId = 4;
    scenario.simulator.getNetwork().partition(List.of("node3"), List.of("node0", "node1", "node2"));
    publishRetainedMessages();
    assertThat(isClosed).isFalse();

    assertThat(enforceRevocation()).containsExactly(3);
    assertThat(isClosed).isTrue();

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(enforceRevocation()).isEmpty();
  }

  @Test
  void shouldConfirmRevocationOnceLeaseOfIsolatedGatewayHasExpired() {
    scenario.simulator.getNetwork().partition(GATEWAY_HOSTS, List.of("node0", "node1", "node2"));
    scenario.simulator.runFor(Duration.ofSeconds(23));
    assertThat(enforceAccess("r", Duration.ofSeconds(3))).containsExactly(3, 4);
    publishRetainedMessages();
    assertThat(isClosed).isFalse();

    scenario.simulator.runFor(Duration.ofSeconds(3));
    assertThat(isClosed).isTrue();
    assertThat(enforceAccess("r", Duration.ofSeconds(3))).isEmpty();

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertNoRetainedMessage();
  }

  @Test
  void shouldConfirmExpiredLeaseInAttemptShorterThanTwoFailureTimeouts() {
    scenario.simulator.getNetwork().partition(GATEWAY_HOSTS, List.of("node0", "node1", "node2"));
    scenario.simulator.runFor(Duration.ofSeconds(40));
    assertThat(enforceRevocation()).containsExactly(3, 4);

    withdrawalAge = Duration.ofSeconds(3);
    scenario.simulator.runFor(withdrawalAge);

    assertThat(enforceRevocation()).isEmpty();
  }

  /** A firewall in front of a running gateway refuses connections as an ended process does. */
  @Test
  void shouldReportGatewayPendingWhetherItRefusesConnectionsOrIsSilent() {
    getNode(3).getProcess().crash();
    scenario.simulator.getNetwork().partition(List.of("node4"), List.of("node0", "node1", "node2"));
    getNode(4).getHost().losePower();
    scenario.simulator.runFor(Duration.ofSeconds(5));

    assertThat(enforceRevocation()).containsExactly(3, 4);
    assertThat(enforceAccess(null)).containsExactly(3, 4);
  }

  @Test
  void shouldReportRulesPendingOnKilledStorageNodeUntilItReturns() {
    getNode(2).getProcess().crash();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    removeRule();

    assertThat(enforceRevocation()).isEmpty();
    assertThat(enforceAccess(null)).containsExactly(2);
    getNode(2).start();
    scenario.simulation.recover();
    assertThat(enforceAccess(null)).isEmpty();
  }

  @Test
  void shouldReportRulesPendingUntilStorageNodeHasSavedThem() {
    getNode(2).getHost().getDisk().setLatency(TIMEOUT, TIMEOUT.plusMillis(1));
    removeRule();

    assertThat(enforceAccess(null)).containsExactly(2);
    scenario.simulator.runFor(Duration.ofSeconds(10));
    assertThat(enforceAccess(null)).isEmpty();
  }

  @Test
  void shouldReportRulesPendingWhileGatewayHasUnfinishedWrite() {
    requestNodeId = 4;
    scenario.cluster.enableAuthenticatingListeners();
    getNode(3).getProcess().crash();
    getNode(3).start();
    scenario.simulation.recover();
    List<AccessRule> rules =
        List.of(
            new AccessRule(
                Subject.parse("role:device"), AccessOperation.WRITE, Resource.STREAM, "mqtt"));
    changeAccess(new AccessChange.AddRules(rules));
    CredentialChange change =
        CredentialChange.ofPassword(
            "p", PasswordDigester.WITHOUT_PEPPER.digestPassword("p", new byte[] {'p'}));
    requireNonNull(getNode(0).getNode())
        .getCredentialClient()
        .applyChanges(List.of(change), TIMEOUT, _ -> {});
    scenario.simulator.runFor(TIMEOUT);
    // The client id, the user name and the password are "p".
    sendConnect(
        SimulatedNode.AUTHENTICATING_MQTT_PORT, "101300044d51545404c20000000170000170000170");
    int streamId = requireNonNull(scenario.cluster.getMetadata().getStreamByName("mqtt")).id();
    String leaderHost = scenario.getLeader(new ShardId(streamId, 0)).getHost().getName();
    scenario.simulator.getNetwork().partition(List.of("node3"), List.of(leaderHost));
    // A QoS 1 PUBLISH to "a".
    requireNonNull(deviceSocket)
        .write(ByteBuffer.wrap(HexFormat.of().parseHex("3206000161000131")));
    scenario.simulator.runFor(TIMEOUT);

    changeAccess(new AccessChange.RemoveRules(rules));
    boolean isConfirmed = enforceAccess(null).isEmpty();
    int earlierBytes = receivedBytes;
    scenario.simulator.getNetwork().heal();
    scenario.simulator.runFor(Duration.ofSeconds(5));

    int latePubackBytes = isConfirmed ? receivedBytes - earlierBytes : 0;
    assertThat(latePubackBytes).isZero();
    assertThat(enforceAccess(null)).isEmpty();
  }

  private void publishRetainedMessages() {
    for (char topic = 'a'; topic <= 'p'; topic++) {
      // A retained QoS 1 PUBLISH whose topic and packet id are one character.
      String packetHex = "33060001%02x00%02x31".formatted((int) topic, (int) topic);
      requireNonNull(deviceSocket).write(ByteBuffer.wrap(HexFormat.of().parseHex(packetHex)));
    }
    scenario.simulator.runFor(TIMEOUT);
  }

  private void assertNoRetainedMessage() {
    sendConnect(ClusterShape.MQTT_PORT, CONNECT_HEX);
    receivedBytes = 0;
    // A SUBSCRIBE to "+".
    requireNonNull(deviceSocket)
        .write(ByteBuffer.wrap(HexFormat.of().parseHex("8206000100012b00")));
    scenario.simulator.runFor(Duration.ofSeconds(5));
    int subackBytes = 5;
    assertThat(receivedBytes).isEqualTo(subackBytes);
  }

  private SimulatedNode getNode(int nodeId) {
    return scenario.cluster.getNodes().get(nodeId);
  }

  private void removeRule() {
    changeAccess(new AccessChange.RemoveRules(List.of(AccessControl.INITIAL.rules().getLast())));
  }

  private void changeAccess(AccessChange change) {
    List<CommandResult> results = new ArrayList<>();
    requireNonNull(getNode(0).getNode())
        .getMetadataService()
        .getClient()
        .submit(new Command.ChangeAccess(change), results::add);
    scenario.simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(10));
  }

  private List<Integer> enforceRevocation() {
    return enforceAccess("r");
  }

  private List<Integer> enforceAccess(@Nullable String clientId) {
    return enforceAccess(clientId, TIMEOUT);
  }

  private List<Integer> enforceAccess(@Nullable String clientId, Duration timeout) {
    List<List<Integer>> results = new ArrayList<>();
    requireNonNull(getNode(requestNodeId).getNode())
        .getAccessEnforcer()
        .enforceAccess(clientId, withdrawalAge, timeout, results::add);
    scenario.simulator.runFor(timeout.multipliedBy(2));
    return results.getFirst();
  }
}
