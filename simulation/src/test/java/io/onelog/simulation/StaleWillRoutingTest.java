package io.onelog.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.ShardId;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.metadata.Command;
import io.onelog.metadata.CommandResult;
import io.onelog.metadata.StreamConfig;
import io.onelog.session.protocol.ClientIdPartitioner;
import io.onelog.simulation.cluster.ClusterShape;
import io.onelog.simulation.fault.Fault;
import io.onelog.testkit.SimulatedProcess;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A will becomes due after a new stream has taken over its topic. */
class StaleWillRoutingTest {
  private static final String STREAM_NAME = "status";

  private final FixedScenario scenario = new FixedScenario();
  private final int controllerId = moveControllerOffSessionLeader();
  private final String clientId =
      IntStream.range(0, 100)
          .mapToObj(index -> "w" + index)
          .filter(id -> getSessionLeaderId(id) != controllerId)
          .findFirst()
          .orElseThrow();

  @Test
  void shouldStoreWillInCreatedStream() {
    assertThat(countStoredWills(() -> {})).isOne();
  }

  @Test
  void shouldStoreWillInStreamThatSessionLeaderHasNotSeen() {
    long storedCount =
        countStoredWills(
            () ->
                scenario
                    .simulator
                    .getNetwork()
                    .blockLink("node" + controllerId, "node" + getSessionLeaderId(clientId)));

    assertThat(storedCount).isOne();
  }

  /** Runs {@code fault} before the creation, and returns the new stream's final end offset. */
  private long countStoredWills(Runnable fault) {
    SimulatedProcess device = connectDevice();
    fault.run();
    List<CommandResult> results = new ArrayList<>();
    requireNonNull(scenario.cluster.getNodes().get(controllerId).getNode())
        .getMetadataService()
        .getClient()
        .submit(
            new Command.CreateStream(
                STREAM_NAME, 1, StreamConfig.createDefault(STREAM_NAME), false),
            results::add);
    scenario.simulator.runUntil(() -> !results.isEmpty(), Duration.ofSeconds(30));
    assertThat(results.getFirst().isOk()).isTrue();

    device.crash();
    scenario.simulator.runFor(Duration.ofSeconds(1));
    scenario.simulation.recover();
    scenario.simulator.runFor(Duration.ofSeconds(30));

    ShardId shardId =
        new ShardId(
            requireNonNull(scenario.cluster.getMetadata().getStreamByName(STREAM_NAME)).id(), 0);
    return requireNonNull(scenario.getLeader(shardId).getReplica(shardId)).getEndOffset();
  }

  private int getSessionLeaderId(String id) {
    var sessions = requireNonNull(scenario.cluster.getMetadata().getSessionStream());
    return sessions
        .shards()
        .get(ClientIdPartitioner.getShardIndex(id, sessions.getShardCount()))
        .leaderId();
  }

  private SimulatedProcess connectDevice() {
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onData(ByteBuffer data) {
            data.position(data.limit());
          }

          @Override
          public void onClosed() {}
        };
    SimulatedProcess device = scenario.simulator.getHost("device").startProcess();
    device
        .getNetwork()
        .connect(
            new HostPort("node3", ClusterShape.MQTT_PORT),
            socket -> {
              socket.write(encodeConnect());
              return handler;
            },
            failure -> {
              throw new UncheckedIOException(failure);
            });
    scenario.simulator.runFor(Duration.ofSeconds(1));
    return device;
  }

  /** Returns an MQTT 3.1.1 CONNECT with a clean session, a QoS 1 will and no keep-alive. */
  private ByteBuffer encodeConnect() {
    ByteBuffer packet =
        ByteBuffer.allocate(128).put(HexFormat.of().parseHex("100000044d515454040e0000"));
    for (String field : List.of(clientId, "$streams/" + STREAM_NAME + "/d1", "offline")) {
      packet.putShort((short) field.length()).put(field.getBytes(UTF_8));
    }
    return packet.put(1, (byte) (packet.position() - 2)).flip();
  }

  /** Returns the controller's leader. A restarted node gets back only its shards' leaderships. */
  private int moveControllerOffSessionLeader() {
    int sessionLeaderId = getSessionLeaderId("w0");
    if (scenario.cluster.getMetadata().getControllerId() == sessionLeaderId) {
      scenario.faults.injectFault(
          Fault.GRACEFUL_STOP, scenario.cluster.getNodes().get(sessionLeaderId));
      scenario.simulation.recover();
      scenario.simulator.runUntil(
          () -> getSessionLeaderId("w0") == sessionLeaderId, Duration.ofMinutes(1));
      scenario.simulation.recover();
    }
    return scenario.cluster.getMetadata().getControllerId();
  }
}
