package io.onelog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.metadata.NodeRole;
import io.onelog.simulation.cluster.ClusterShape;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The voters store no shard, so every shard still commits without a controller majority. */
class ExpiredGatewayLeaseTest implements ConnectionHandler {
  /** An MQTT 3.1.1 CONNECT of the client id "r", without keep-alive. */
  private static final String CONNECT_HEX = "100d00044d51545404020000000172";

  private static final String CONNACK_HEX = "20020000";

  private final FixedScenario scenario = new FixedScenario(createShape(), true);
  private final StringBuilder receivedHex = new StringBuilder();
  private boolean isClosed;

  @Test
  void shouldHoldConnectUntilLeaseIsRenewed() {
    scenario.simulator.getNetwork().partition(List.of("node3"), List.of("node4", "node5"));
    scenario.simulator.getNetwork().partition(List.of("node4"), List.of("node5"));
    scenario.simulator.runFor(Duration.ofSeconds(35));

    sendConnect();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).isEmpty();

    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(5));
    assertThat(receivedHex).hasToString(CONNACK_HEX);
    assertThat(isClosed).isFalse();
  }

  @Override
  public void onData(ByteBuffer data) {
    while (data.hasRemaining()) {
      receivedHex.append(HexFormat.of().toHexDigits(data.get()));
    }
  }

  @Override
  public void onClosed() {
    isClosed = true;
  }

  private void sendConnect() {
    scenario
        .simulator
        .getHost("device")
        .startProcess()
        .getNetwork()
        .connect(
            new HostPort("node6", ClusterShape.MQTT_PORT),
            socket -> {
              socket.write(ByteBuffer.wrap(HexFormat.of().parseHex(CONNECT_HEX)));
              return this;
            },
            failure -> {
              throw new UncheckedIOException(failure);
            });
  }

  private static ClusterShape createShape() {
    List<NodeRole> storage = List.of(NodeRole.STORAGE);
    List<NodeRole> voter = List.of(NodeRole.CONTROLLER);
    return new ClusterShape(
        List.of(storage, storage, storage, voter, voter, voter, List.of(NodeRole.GATEWAY)),
        1,
        1,
        0,
        ClusterShape.createFixedShape().tuning());
  }
}
