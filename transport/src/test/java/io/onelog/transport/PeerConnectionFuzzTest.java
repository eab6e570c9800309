package io.onelog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.onelog.core.HostPort;
import io.onelog.core.codec.TypeId;
import io.onelog.core.codec.WireWriter;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.testkit.SimulatedProcess;
import io.onelog.testkit.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** No input on the cluster port may stop a node, or keep it from serving a peer afterwards. */
class PeerConnectionFuzzTest {
  private static final HostPort ADDRESS = new HostPort("host0", 7000);

  @TypeId(100)
  record Text(String value) implements Message {}

  static Stream<byte[]> createSeeds() {
    WireWriter frames = new WireWriter();
    Frames.writeFrame(
        frames,
        0,
        0,
        new Frames.Hello(
            Frames.MAGIC,
            2,
            0,
            Lane.values()[0],
            new HostPort("host2", 7000),
            new NodeProfile("seed", 1, 1, TransportConfig.DEFAULT.shardLoopCount()),
            null));
    Frames.writeFrame(frames, 0, 0, new Frames.Select(1, 1));
    Frames.writeFrame(frames, 0, 0, new Frames.Ping());
    Frames.writeFrame(frames, 0, 0, new Text("seed"));
    return Stream.of(frames.toByteArray());
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "1m")
  void shouldServePeerAfterAnyInput(byte[] input) {
    Simulator simulator = new Simulator(1);
    NetworkMessenger receiver = startMessenger(simulator, 0);
    receiver.listen(ADDRESS, ADDRESS);
    List<String> received = new ArrayList<>();
    receiver.register(Text.class, (_, text) -> received.add(text.value()));
    SimulatedProcess client = simulator.getHost("client").startProcess();
    client
        .getNetwork()
        .connect(
            ADDRESS,
            connection -> {
              connection.write(ByteBuffer.wrap(input == null ? new byte[0] : input));
              return new ConnectionHandler() {
                @Override
                public void onData(ByteBuffer data) {
                  data.position(data.limit());
                }

                @Override
                public void onClosed() {}
              };
            },
            _ -> {});
    simulator.runFor(Duration.ofMillis(50));
    client.crash();
    simulator.runFor(Duration.ofMillis(50));

    NetworkMessenger sender = startMessenger(simulator, 1);
    sender.setAddress(0, ADDRESS);
    sender.send(Endpoint.ofNode(0), new Text("from a peer"));
    simulator.runFor(Duration.ofMillis(50));

    assertThat(received).endsWith("from a peer");
  }

  private static NetworkMessenger startMessenger(Simulator simulator, int nodeId) {
    SimulatedProcess process = simulator.getHost("host" + nodeId).startProcess();
    return new NetworkMessenger(
        process.getEnvironment(),
        process.getNetwork(),
        Endpoint.ofNode(nodeId),
        TransportConfig.DEFAULT);
  }
}
