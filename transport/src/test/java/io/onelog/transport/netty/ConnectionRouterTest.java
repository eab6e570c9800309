package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.time.ClusterClock;
import io.onelog.transport.AcceptLimits;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Two loops share a port, and a connection's first byte names its loop. */
@Timeout(120)
class ConnectionRouterTest {
  private static final int LOOP_COUNT = 2;
  private static final int CONNECTION_COUNT = 64;
  private static final int UNKNOWN_BYTE = 9;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final LoopGroup group =
      new LoopGroup("test", ClusterClock.createForHost(), failures::add);
  private final ConnectionRouter router =
      new ConnectionRouter(
          LOOP_COUNT, input -> input.get(0) < LOOP_COUNT ? input.get(0) : ConnectionRouter.NO_LOOP);
  private final List<Listener> listeners = new ArrayList<>();
  private final List<Socket> clients = new ArrayList<>();
  private volatile boolean hasCapacity = true;
  private int port;

  @AfterEach
  void closeAll() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
    group.close();
    assertThat(failures).isEmpty();
  }

  @Test
  void shouldStartConnectionsOnSelectedLoop() throws IOException {
    startLoops(1_000);

    // A connection that the machine delays by over 50 ms stays on its accepting loop.
    int successCount = 0;
    for (int count = 0; count < 1_000 && successCount < 40; count++) {
      try (Socket client = connectClient()) {
        int loopIndex = count % LOOP_COUNT;
        successCount = exchangeByte(client, loopIndex) == loopIndex ? successCount + 1 : 0;
      }
    }
    assertThat(successCount).isEqualTo(40);
  }

  @Test
  void shouldKeepUnrecognizedConnectionsOnAcceptingLoops() throws IOException {
    startLoops(1_000);

    assertThat(listServingLoops(UNKNOWN_BYTE)).containsOnly(0, 1);
  }

  @Test
  void shouldReturnConnectionsOfLoopWithoutCapacity() throws IOException {
    startLoops(1_000);
    hasCapacity = false;

    assertThat(listServingLoops(0)).containsOnly(0, 1);
  }

  @Test
  void shouldNotLetOneSelectionExhaustLimitOfItsLoop() throws IOException {
    // No connection authenticates, so one loop could not hold all of them.
    startLoops(CONNECTION_COUNT - 1);

    assertThat(listServingLoops(0)).containsOnly(0, 1);
  }

  @Test
  void shouldNotSelectClosedListener() throws IOException {
    startLoops(1_000);
    group
        .listLoops()
        .getFirst()
        .call(
            () -> {
              listeners.getFirst().close();
              return true;
            });

    assertThat(listServingLoops(0)).containsOnly(1);
  }

  @Test
  void shouldStartSilentConnection() throws IOException {
    startLoops(1_000);

    assertThat(connectClient().getInputStream().read()).isBetween(0, 1);
  }

  /** Each connection gets the index of its loop, and then the echo of its input. */
  private void startLoops(int maxUnauthenticated) throws IOException {
    try (ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = reservation.getLocalPort();
    }
    HostPort address = new HostPort("127.0.0.1", port);
    for (int index = 0; index < LOOP_COUNT; index++) {
      byte loopIndex = (byte) index;
      NativeEventLoop loop = group.createLoop("test-" + index);
      NettyNetwork network = new NettyNetwork(loop, true);
      network.setLimits(
          address,
          "test",
          new AcceptLimits(100_000, maxUnauthenticated, 0, Duration.ofMinutes(5)),
          new SimpleMeterRegistry());
      network.joinRouter(address, router, index, () -> hasCapacity);
      listeners.add(
          loop.call(() -> network.listen(address, connection -> startEcho(connection, loopIndex))));
    }
  }

  private static ConnectionHandler startEcho(Connection connection, byte loopIndex) {
    connection.write(ByteBuffer.wrap(new byte[] {loopIndex}));
    return new ConnectionHandler() {
      @Override
      public void onData(ByteBuffer data) {
        connection.write(data);
        data.position(data.limit());
      }

      @Override
      public void onClosed() {}
    };
  }

  private List<Integer> listServingLoops(int firstByte) throws IOException {
    List<Integer> loopIndexes = new ArrayList<>();
    for (int count = 0; count < CONNECTION_COUNT; count++) {
      loopIndexes.add(exchangeByte(connectClient(), firstByte));
    }
    return loopIndexes;
  }

  /** Returns the index of the loop that has echoed {@code value}. */
  private static int exchangeByte(Socket client, int value) throws IOException {
    client.getOutputStream().write(value);
    int loopIndex = client.getInputStream().read();
    assertThat(client.getInputStream().read()).isEqualTo(value);
    return loopIndex;
  }

  private Socket connectClient() throws IOException {
    Socket client = new Socket(InetAddress.getLoopbackAddress(), port);
    client.setSoTimeout(60_000);
    clients.add(client);
    return client;
  }
}
