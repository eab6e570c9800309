package io.onelog.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.epoll.LinuxSocket;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.Listener;
import io.onelog.core.net.OutputBufferPool;
import io.onelog.core.net.ReceiveBuffer;
import io.onelog.core.time.ClusterClock;
import io.onelog.transport.AcceptLimits;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class NettyNetworkTest {
  private static final int TIMEOUT_SECONDS = 30;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final LoopGroup group =
      new LoopGroup("test", ClusterClock.createForHost(), failures::add);
  private final NativeEventLoop loop = group.createLoop("test");
  private final NettyNetwork network = new NettyNetwork(loop, false);
  private HostPort address;

  @BeforeEach
  void choosePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      address = new HostPort("127.0.0.1", socket.getLocalPort());
    }
  }

  @AfterEach
  void closeLoop() {
    group.close();
    assertThat(failures).isEmpty();
  }

  private Socket openSocket() throws IOException {
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(TIMEOUT_SECONDS * 1000);
    return socket;
  }

  private static ConnectionHandler createHandler(Consumer<ByteBuffer> onData, Runnable onDrained) {
    return new ConnectionHandler() {
      @Override
      public void onData(ByteBuffer data) {
        onData.accept(data);
      }

      @Override
      public void onDrained() {
        onDrained.run();
      }

      @Override
      public void onClosed() {}
    };
  }

  @Test
  void shouldCloseAConnectionThatWouldTakeAReservedDescriptor() throws Exception {
    SimpleMeterRegistry metrics = new SimpleMeterRegistry();
    var _ =
        loop.call(
            () -> {
              network.setLimits(
                  address, "test", new AcceptLimits(10, 10, 0, Duration.ofHours(1), 3), metrics);
              return network.listen(address, _ -> createHandler(_ -> {}, () -> {}));
            });

    try (Socket socket = openSocket()) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(
            metrics.get("onelog.listener.refusals").tag("reason", "descriptors").counter().count())
        .isEqualTo(1);
  }

  @Test
  void shouldSendTransferredBuffersInOrderAndReleaseThem() throws Exception {
    int bufferCount = 100;
    OutputBufferPool pool = new OutputBufferPool(256 << 10, bufferCount);
    SplittableRandom random = new SplittableRandom(1);
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    loop.call(
        () ->
            network.listen(
                address,
                connection -> {
                  accepted.complete(connection);
                  return createHandler(_ -> {}, () -> {});
                }));

    try (Socket socket = openSocket()) {
      Connection connection = accepted.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      // The first round fits the kernel's buffer, and the second does not.
      for (int writeCount : List.of(3, bufferCount)) {
        expected.reset();
        loop.call(
            () -> {
              for (int count = 0; count < writeCount; count++) {
                byte[] bytes = new byte[random.nextInt(100, 256 << 10)];
                random.nextBytes(bytes);
                expected.writeBytes(bytes);
                connection.write(ByteBuffer.wrap(bytes, 0, 100));
                OutputBufferPool.Lease lease = pool.tryAcquire();
                lease.getBuffer().put(bytes, 100, bytes.length - 100).flip();
                connection.transfer(lease);
              }
              return connection;
            });
        assertThat(socket.getInputStream().readNBytes(expected.size()))
            .isEqualTo(expected.toByteArray());
      }
    }

    assertThat(loop.call(() -> Stream.generate(pool::tryAcquire).limit(bufferCount).toList()))
        .doesNotContainNull();
  }

  @Test
  void shouldRunContinuationsWithoutAnyEvent() throws Exception {
    CountDownLatch done = new CountDownLatch(1);

    loop.execute(() -> loop.executeInNextCycle(() -> loop.executeInNextCycle(done::countDown)));

    assertThat(done.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void shouldRunTimersBetweenSlowClientsAndStarveNone() throws Exception {
    int clientCount = 40;
    List<Connection> accepted = new CopyOnWriteArrayList<>();
    CountDownLatch allAccepted = new CountDownLatch(clientCount);
    CountDownLatch allServed = new CountDownLatch(clientCount);
    Set<Connection> served = new HashSet<>();
    CompletableFuture<Integer> servedBeforeTimer = new CompletableFuture<>();
    loop.call(
        () ->
            network.listen(
                address,
                connection -> {
                  connection.setReadEnabled(false);
                  accepted.add(connection);
                  allAccepted.countDown();
                  return createHandler(
                      data -> {
                        data.position(data.limit());
                        loop.schedule(
                            Duration.ZERO, () -> servedBeforeTimer.complete(served.size()));
                        LockSupport.parkNanos(Duration.ofMillis(6).toNanos());
                        if (served.add(connection)) {
                          allServed.countDown();
                        }
                      },
                      () -> {});
                }));
    List<Socket> sockets = new ArrayList<>();
    for (int index = 0; index < clientCount; index++) {
      sockets.add(openSocket());
      sockets.getLast().getOutputStream().write(0);
    }
    assertThat(allAccepted.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();

    loop.execute(() -> accepted.forEach(connection -> connection.setReadEnabled(true)));
    // Every socket stays readable, so a scheduler that favours the first never reaches the last.
    for (int round = 0; round < 10_000 && !allServed.await(3, TimeUnit.MILLISECONDS); round++) {
      for (Socket socket : sockets) {
        socket.getOutputStream().write(0);
      }
    }

    assertThat(allServed.getCount()).isZero();
    assertThat(servedBeforeTimer.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isLessThan(clientCount);
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void shouldCloseDuplicateDescriptorsWithClusterSockets() throws IOException {
    NettyNetwork mainNetwork = NettyNetwork.createForMainLoop(loop, address);
    Listener listener =
        loop.call(
            () ->
                mainNetwork.listen(
                    address,
                    connection -> {
                      loop.execute(connection::abort);
                      return createHandler(_ -> {}, () -> {});
                    }));
    try (Socket socket = openSocket()) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    loop.execute(listener::close);
    loop.call(() -> true);

    assertThatThrownBy(this::openSocket).isInstanceOf(ConnectException.class);
  }

  @Test
  void shouldCloseConnectionThatPeerHasAlreadyReset() throws Exception {
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    loop.call(
        () ->
            network.listen(
                address,
                connection -> {
                  accepted.complete(connection);
                  return createHandler(_ -> {}, () -> {});
                }));
    Socket socket = openSocket();
    socket.setSoLinger(true, 0);
    Connection connection = accepted.get(TIMEOUT_SECONDS, TimeUnit.SECONDS);

    // Both steps run in one task, so the loop cannot notice the reset between them.
    loop.call(
        () -> {
          try {
            socket.close();
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          connection.close();
          return true;
        });

    assertThat(loop.call(connection::getRemoteAddress).port()).isZero();
  }

  @Test
  void shouldKeepPartialFramesAndSendQueuedBytesBeforeClosing() throws IOException {
    byte[] frame = new byte[20 << 20];
    new Random(1).nextBytes(frame);
    loop.call(
        () ->
            network.listen(
                address,
                connection ->
                    createHandler(
                        data -> {
                          if (data.remaining() == frame.length) {
                            connection.write(data);
                            data.position(data.limit());
                            connection.close();
                          }
                        },
                        () -> {})));
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(frame);
      assertThat(Arrays.equals(socket.getInputStream().readAllBytes(), frame)).isTrue();
    }
  }

  @Test
  void shouldOfferUnconsumedBytesAgainWhenDrainingResumesReads() throws IOException {
    int replyBytes = 16 << 20;
    loop.call(
        () ->
            network.listen(
                address,
                connection ->
                    createHandler(
                        data -> {
                          connection.write(ByteBuffer.allocate(replyBytes).put(0, data.get()));
                          connection.setReadEnabled(false);
                        },
                        () -> connection.setReadEnabled(true))));
    try (Socket socket = openSocket()) {
      socket.getOutputStream().write(new byte[] {1, 2, 3});
      for (int expected = 1; expected <= 3; expected++) {
        assertThat(socket.getInputStream().readNBytes(replyBytes)[0]).isEqualTo((byte) expected);
      }
    }
  }

  @Test
  void shouldKeepInterleavedWritesOfEachConnectionInOrder() throws Exception {
    List<Connection> accepted = new ArrayList<>();
    CountDownLatch bothAccepted = new CountDownLatch(2);
    loop.call(
        () ->
            network.listen(
                address,
                connection -> {
                  accepted.add(connection);
                  bothAccepted.countDown();
                  return createHandler(_ -> {}, () -> {});
                }));
    byte[] expected = new byte[12 << 20];
    Random random = new Random(2);
    random.nextBytes(expected);
    try (Socket first = openSocket();
        Socket second = openSocket()) {
      bothAccepted.await();
      loop.execute(
          () -> {
            for (int index = 0, length; index < expected.length; index += length) {
              length =
                  Math.min(
                      1 + random.nextInt(index % 997 == 0 ? 2 << 20 : 300),
                      expected.length - index);
              for (Connection connection : accepted) {
                connection.write(ByteBuffer.wrap(expected, index, length));
              }
            }
            accepted.forEach(Connection::close);
          });
      assertThat(Arrays.mismatch(first.getInputStream().readAllBytes(), expected)).isEqualTo(-1);
      assertThat(Arrays.mismatch(second.getInputStream().readAllBytes(), expected)).isEqualTo(-1);
    }
  }

  @Test
  void shouldKeepReadingInputThatExceedsTheLimitOfOneCycle() throws Exception {
    CountDownLatch unreadBytes = new CountDownLatch(1000);
    ConnectionHandler handler =
        createHandler(
            data -> {
              data.get();
              unreadBytes.countDown();
            },
            () -> {});

    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      LinuxSocket socket = LinuxSocket.newSocketStream(false);
      socket.connect(server.getLocalSocketAddress());
      try (Socket peer = server.accept()) {
        peer.getOutputStream().write(new byte[1000]);
        ByteBuffer readBuffer = ByteBuffer.allocateDirect(1);
        OutputStaging staging = new OutputStaging(loop, 1);
        loop.execute(
            () ->
                new SocketConnection(loop, socket, readBuffer, staging, new ReceiveBuffer(), true)
                    .start(_ -> handler, null));

        assertThat(unreadBytes.await(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isTrue();
      }
    }
  }

  @Test
  void shouldCloseConnectionsInDiscardedBacklog() throws IOException {
    Socket stale =
        loop.call(
            () -> {
              Listener listener =
                  network.listen(
                      address,
                      connection -> {
                        connection.write(ByteBuffer.allocate(1));
                        return createHandler(_ -> {}, () -> {});
                      });
              Socket socket = openSocket();
              listener.discardBacklog();
              return socket;
            });
    try (stale) {
      assertThat(stale.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void shouldReportRefusedConnection() throws Exception {
    CompletableFuture<IOException> failure = new CompletableFuture<>();
    loop.execute(
        () -> network.connect(address, _ -> createHandler(_ -> {}, () -> {}), failure::complete));
    assertThat(failure.get(TIMEOUT_SECONDS, TimeUnit.SECONDS)).isInstanceOf(ConnectException.class);
  }

  @Test
  void shouldNameAddressThatIsInUse() {
    Callable<Listener> listen =
        () -> network.listen(address, _ -> createHandler(_ -> {}, () -> {}));
    loop.call(listen);
    assertThatThrownBy(() -> loop.call(listen))
        .isInstanceOf(UncheckedIOException.class)
        .hasMessageContaining(address.toString());
  }
}
