package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A loop with enough clients to slice its sends. */
@Timeout(60)
class ManySocketsTest {
  private static final int CLIENT_COUNT = 300;

  /** Both ends of one connection. {@code receivedBytes} has a permit for each delivered byte. */
  private record Client(
      Socket socket, Connection connection, Semaphore receivedBytes, CompletableFuture<Void> closed)
      implements ConnectionHandler {
    @Override
    public void onData(ByteBuffer data) {
      receivedBytes.release(data.remaining());
      data.position(data.limit());
    }

    @Override
    public void onClosed() {
      closed.complete(null);
    }

    void writeByte(int value) {
      connection.write(ByteBuffer.wrap(new byte[] {(byte) value}));
    }
  }

  private interface ClientAction {
    void apply(Client client, int index) throws Exception;
  }

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final LoopGroup group =
      new LoopGroup("test", ClusterClock.createForHost(), failures::add);
  private final NativeEventLoop loop = group.createLoop("test");
  private final List<Client> clients = new ArrayList<>();

  @BeforeEach
  void connectClients() throws Exception {
    NettyNetwork network = new NettyNetwork(loop, false);
    ServerSocket reservation = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    reservation.close();
    BlockingQueue<Socket> connecting = new LinkedBlockingQueue<>();
    BlockingQueue<Client> accepted = new LinkedBlockingQueue<>();
    loop.call(
        () ->
            network.listen(
                new HostPort("127.0.0.1", reservation.getLocalPort()),
                connection -> {
                  Client client =
                      new Client(
                          connecting.remove(),
                          connection,
                          new Semaphore(0),
                          new CompletableFuture<>());
                  accepted.add(client);
                  return client;
                }));
    while (clients.size() < CLIENT_COUNT) {
      Socket socket = new Socket();
      socket.setSoTimeout(30_000);
      socket.setTcpNoDelay(true);
      connecting.add(socket);
      socket.connect(reservation.getLocalSocketAddress());
      clients.add(accepted.take());
    }
  }

  @AfterEach
  void closeSockets() throws IOException {
    group.close();
    for (Client client : clients) {
      client.socket().close();
    }
    assertThat(failures).isEmpty();
  }

  private void forEachClient(ClientAction action) throws Exception {
    for (int index = 0; index < clients.size(); index++) {
      action.apply(clients.get(index), index);
    }
  }

  /** The loop neither polls nor sends between the calls of {@code action}. */
  private void runInOneTask(ClientAction action) {
    loop.call(
        () -> {
          forEachClient(action);
          return true;
        });
  }

  @Test
  void shouldSendEachByteOnceWhenExpeditedOutputPassesTheBacklog() throws Exception {
    List<Client> readers = clients.subList(0, 12);

    loop.execute(
        () -> {
          for (Client client : readers) {
            client.writeByte(1);
            client.connection().expediteOutput();
          }
          // This follows the expedited sends, and queues each connection a second time.
          loop.execute(
              () -> {
                for (Client client : readers) {
                  client.writeByte(2);
                  client.connection().close();
                }
              });
        });

    for (Client client : readers) {
      assertThat(client.socket().getInputStream().readAllBytes()).containsExactly(1, 2);
    }
  }

  @Test
  void shouldKeepTheUnsentBytesOfFullSockets() throws Exception {
    int chunkBytes = 100_003;
    byte[] expected = new byte[100 * chunkBytes];
    new Random(1).nextBytes(expected);
    List<Client> readers = clients.subList(0, 6);

    for (int offset = 0; offset < expected.length; offset += chunkBytes) {
      ByteBuffer chunk = ByteBuffer.wrap(expected, offset, chunkBytes);
      loop.execute(() -> readers.forEach(client -> client.connection().write(chunk)));
      loop.call(() -> true);
    }

    for (Client client : readers) {
      byte[] actual = client.socket().getInputStream().readNBytes(expected.length);
      assertThat(Arrays.mismatch(actual, expected)).isEqualTo(-1);
    }
  }

  @Test
  void shouldSendToOpenSocketsBetweenResetAndAbortedOnes() throws Exception {
    runInOneTask(
        (client, index) -> {
          client.writeByte(index);
          switch (index % 3) {
            case 0 -> client.connection().close();
            case 1 -> client.connection().abort();
            default -> {
              client.socket().setSoLinger(true, 0);
              client.socket().close();
            }
          }
        });

    forEachClient(
        (client, index) -> {
          if (index % 3 == 0) {
            assertThat(client.socket().getInputStream().readAllBytes()).containsExactly(index);
            client.socket().close();
          }
          client.closed().get();
        });
  }

  @Test
  void shouldExchangeBytesAfterEachMoveToAnotherThread() throws Exception {
    LoopThread home = loop.getAssignedThread();
    try (LoopGroup other = new LoopGroup("other", ClusterClock.createForHost(), failures::add)) {
      for (LoopThread thread : List.of(home, other.createLoop("idle").getAssignedThread(), home)) {
        loop.assignThread(thread);
        while (!loop.call(Thread::currentThread).equals(thread)) {
          Thread.onSpinWait();
        }
        runInOneTask(Client::writeByte);
        forEachClient(
            (client, index) -> {
              assertThat(client.socket().getInputStream().readNBytes(1)).containsExactly(index);
              client.socket().getOutputStream().write(index);
              client.receivedBytes().acquire();
            });
      }
    }
  }

  @Test
  void shouldReportAFinThatArrivesWithTheLastBytes() throws Exception {
    runInOneTask(
        (client, _) -> {
          client.socket().getOutputStream().write(new byte[10]);
          client.socket().shutdownOutput();
        });

    for (Client client : clients) {
      client.closed().get();
      assertThat(client.receivedBytes().availablePermits()).isEqualTo(10);
    }
  }

  @Test
  void shouldDeliverTheBytesBehindUrgentData() throws Exception {
    runInOneTask(
        (client, _) -> {
          client.socket().getOutputStream().write(new byte[10]);
          client.socket().sendUrgentData(1);
          client.socket().getOutputStream().write(new byte[10]);
        });

    for (Client client : clients) {
      client.receivedBytes().acquire(20);
      assertThat(client.receivedBytes().availablePermits()).isZero();
    }
  }
}
