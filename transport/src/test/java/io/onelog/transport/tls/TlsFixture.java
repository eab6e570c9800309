package io.onelog.transport.tls;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.onelog.core.Environment;
import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.core.time.Calibration;
import io.onelog.core.time.ClusterClock;
import io.onelog.transport.netty.LoopGroup;
import io.onelog.transport.netty.NativeEventLoop;
import io.onelog.transport.netty.NettyNetwork;
import io.onelog.transport.tls.CertificateAuthority.Validity;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** A loop with real sockets, and certificate files in a directory. */
final class TlsFixture implements AutoCloseable {
  static final Validity VALID = Validity.startNow(Duration.ofDays(1));
  static final CertificateAuthority CA = createAuthority("trusted");
  static final CertificateAuthority OTHER_CA = createAuthority("other");
  static final int TIMEOUT_SECONDS = 30;

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  private final Path directory;
  private final LoopGroup group =
      new LoopGroup("test", ClusterClock.createForHost(), failures::add);
  final NativeEventLoop loop = group.createLoop("test");
  final MeterRegistry metrics = new SimpleMeterRegistry();
  final Environment environment = new Environment(loop, metrics);

  private TlsSettings.Provider provider = TlsSettings.Provider.AUTO;

  TlsFixture(Path directory) {
    this.directory = directory;
  }

  private static CertificateAuthority createAuthority(String name) {
    try {
      return CertificateAuthority.create(name, VALID);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  static CertifiedKey issueCertificate(CertificateAuthority authority, Kind kind, String name)
      throws GeneralSecurityException {
    return authority.issueCertificate(kind, name, List.of("127.0.0.1"), VALID);
  }

  /** Applies to later {@link #writeSettings} calls. */
  void setProvider(TlsSettings.Provider newProvider) {
    provider = newProvider;
  }

  /** Writes, or overwrites, the files of {@code name}. */
  TlsSettings writeSettings(String name, CertifiedKey identity, ClientCertificates mode)
      throws IOException {
    return new TlsSettings(
        writeFile(name + ".pem", Pem.formatCertificates(identity.chain())),
        writeFile(name + ".key", Pem.formatPrivateKey(identity.key())),
        writeFile(name + "-ca.pem", Pem.formatCertificates(CA.signer().chain())),
        writeFile(name + ".secret", "s".repeat(32)),
        mode,
        Kind.DEVICE,
        CipherSuites.DEFAULT,
        provider);
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  static HostPort chooseAddress() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return new HostPort("127.0.0.1", socket.getLocalPort());
    }
  }

  TlsNetwork createNetwork(HostPort address, TlsEndpoint endpoint) {
    return new TlsNetwork(
        environment, new NettyNetwork(loop, false), Map.of(address, endpoint), endpoint);
  }

  HostPort listen(TlsEndpoint endpoint, Function<Connection, ConnectionHandler> acceptor)
      throws IOException {
    HostPort address = chooseAddress();
    loop.call(() -> createNetwork(address, endpoint).listen(address, acceptor));
    return address;
  }

  /** Listens with a handler that sends the peer's kind and name, and closes. */
  HostPort listenWithIdentityReply(TlsEndpoint endpoint) throws IOException {
    return listen(
        endpoint,
        connection ->
            createHandler(
                data -> {
                  data.position(data.limit());
                  var identity = connection.getPeerIdentity();
                  connection.write(
                      UTF_8.encode(
                          identity == null ? "none" : identity.kind() + " " + identity.name()));
                  connection.close();
                }));
  }

  static ConnectionHandler createHandler(Consumer<ByteBuffer> onData) {
    return new ConnectionHandler() {
      @Override
      public void onData(ByteBuffer data) {
        onData.accept(data);
      }

      @Override
      public void onClosed() {}
    };
  }

  static SSLContext createClient(@Nullable CertifiedKey identity) throws IOException {
    return JdkTls.createContext(identity, JdkTls.createTrustManager(CA.signer().chain()));
  }

  /** Every address looks like one host and port to the client, as behind a load balancer. */
  static SSLSocket openSocket(SSLContext client, HostPort address, String protocol)
      throws IOException {
    Socket plain =
        new Socket(address.host(), address.port()) {
          @Override
          public int getPort() {
            return 1;
          }
        };
    SSLSocket socket = (SSLSocket) client.getSocketFactory().createSocket(plain, "broker", 1, true);
    socket.setEnabledProtocols(new String[] {protocol});
    socket.setSoTimeout(TIMEOUT_SECONDS * 1000);
    socket.setTcpNoDelay(true);
    return socket;
  }

  static String fetchReply(SSLContext client, HostPort address, String protocol)
      throws IOException {
    try (SSLSocket socket = openSocket(client, address, protocol)) {
      socket.getOutputStream().write(0);
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** Sets cluster time to the host's time plus {@code offset}. */
  void setClusterTime(Duration offset, boolean hasBounds) {
    ClusterClock clock = loop.getClock();
    long offsetMillis = clock.getHostMillis() + offset.toMillis() - clock.getMonotonicMillis();
    clock.setCalibration(new Calibration(offsetMillis, 0, 0, 0, 0, 0, hasBounds, false));
  }

  double getCount(String name, String... tags) {
    return metrics.find(name).tags(tags).counters().stream().mapToDouble(Counter::count).sum();
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(TIMEOUT_SECONDS).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).as("deadline of the condition").isLessThan(deadlineNanos);
      LockSupport.parkNanos(1_000_000);
    }
  }

  @Override
  public void close() {
    group.close();
    assertThat(failures).isEmpty();
  }
}
