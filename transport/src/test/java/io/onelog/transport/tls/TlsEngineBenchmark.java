package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.core.time.ClusterClock;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Measures the server's side of TLS 1.3 in memory, for BoringSSL and for the JDK, against the JDK's
 * client. Arguments: {@code boringssl|jdk [CA_FILE CA_KEY_FILE]}. See journal/22-tls.md.
 */
final class TlsEngineBenchmark {
  private static final int HANDSHAKE_COUNT = 2_000;
  private static final int CONNECTION_COUNT = 12_000;
  private static final int READING_BYTES = 150;
  private static final int ACKNOWLEDGMENT_BYTES = 4;
  private static final int BULK_BYTES = 16_000;

  private interface Server {
    byte[] advanceHandshake(byte[] records) throws IOException;

    /** Decrypts {@link #records}, and encrypts {@code replyBytes} into them. */
    void exchangeRecords(int replyBytes) throws IOException;
  }

  private record Pair(SSLEngine client, Server server) {}

  private final ByteBuffer records = ByteBuffer.allocateDirect(1 << 16);
  private final ByteBuffer plaintext = ByteBuffer.allocateDirect(1 << 16);
  private final boolean usesJdk;
  private final CertificateAuthority authority;
  private final SSLContext jdkContext;
  private final NativeContext nativeContext;
  private long serverNanos;

  private TlsEngineBenchmark(boolean usesJdk, CertificateAuthority authority) throws Exception {
    this.usesJdk = usesJdk;
    this.authority = authority;
    CertifiedKey node = TlsFixture.issueCertificate(authority, Kind.NODE, "0");
    TlsMaterial material = new TlsMaterial(node, authority.signer().chain(), null);
    Path unused = Path.of("");
    TlsSettings settings =
        new TlsSettings(
            unused,
            unused,
            unused,
            null,
            ClientCertificates.OPTIONAL,
            Kind.DEVICE,
            CipherSuites.DEFAULT,
            TlsSettings.Provider.AUTO);
    jdkContext = JdkTls.createContext(node, JdkTls.createTrustManager(material.authorities()));
    nativeContext =
        new NativeContext(
            material,
            ClientCertificates.OPTIONAL,
            CipherSuites.DEFAULT,
            new PeerVerifier(material, Kind.DEVICE, false, ClusterClock.createForHost()),
            new TicketKeys("mqtt", settings, material),
            ClusterClock.createForHost());
  }

  static void main(String[] arguments) throws Exception {
    TlsEngineBenchmark benchmark =
        new TlsEngineBenchmark(
            arguments[0].equals("jdk"),
            arguments.length == 1
                ? TlsFixture.CA
                : new CertificateAuthority(
                    CertifiedKey.read(Path.of(arguments[1]), Path.of(arguments[2]))));
    for (int round = 0; round < 3; round++) {
      benchmark.measureHandshakes(false);
      benchmark.measureHandshakes(true);
    }
    benchmark.measureRecords();
  }

  private void measureHandshakes(boolean hasCertificate) throws Exception {
    List<SSLContext> clients = new ArrayList<>();
    for (int index = 0; index < HANDSHAKE_COUNT; index++) {
      clients.add(
          JdkTls.createContext(
              hasCertificate ? TlsFixture.issueCertificate(authority, Kind.DEVICE, "d") : null,
              JdkTls.createTrustManager(authority.signer().chain())));
    }
    for (String type : List.of("full", "resumed")) {
      serverNanos = 0;
      for (SSLContext client : clients) {
        connectPair(client);
      }
      System.out.printf(
          "%s handshake, certificate=%b: %d us%n",
          type, hasCertificate, serverNanos / HANDSHAKE_COUNT / 1000);
    }
  }

  private void measureRecords() throws Exception {
    SSLContext client =
        JdkTls.createContext(null, JdkTls.createTrustManager(authority.signer().chain()));
    List<Server> idleServers = new ArrayList<>();
    long bytesBefore = measureMemory();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      idleServers.add(connectPair(client).server());
    }
    long idleBytes = measureMemory() - bytesBefore;
    System.out.printf("idle connection: %d bytes%n", idleBytes / idleServers.size());
    List<Pair> pairs = new ArrayList<>();
    for (int index = 0; index < CONNECTION_COUNT; index++) {
      pairs.add(connectPair(client));
    }
    Collections.shuffle(pairs, new Random(1));
    for (int round = 0; round < 3; round++) {
      measureExchanges("reading, 1 connection", pairs.subList(0, 1), READING_BYTES, 200_000);
      measureExchanges("reading, all connections", pairs, READING_BYTES, 200_000);
      measureExchanges("16 kB", pairs.subList(0, 1), BULK_BYTES, 20_000);
    }
  }

  private void measureExchanges(String name, List<Pair> pairs, int requestBytes, int count)
      throws IOException {
    serverNanos = 0;
    for (int index = 0; index < count; index++) {
      exchangeRecords(pairs.get(index % pairs.size()), requestBytes);
    }
    System.out.printf("%s: %d ns to decrypt and acknowledge%n", name, serverNanos / count);
  }

  /** The live heap, and the resident memory outside it, given a heap that is touched at start. */
  private static long measureMemory() throws IOException {
    ManagementFactory.getMemoryMXBean().gc();
    long residentPages =
        Long.parseLong(Files.readString(Path.of("/proc/self/statm")).split(" ", 3)[1]);
    return residentPages * 4096
        + ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }

  private Pair connectPair(SSLContext context) throws IOException {
    SSLEngine client = context.createSSLEngine("broker", 1);
    client.setUseClientMode(true);
    client.beginHandshake();
    long startNanos = System.nanoTime();
    Server server = usesJdk ? createJdkServer() : createNativeServer();
    serverNanos += System.nanoTime() - startNanos;
    byte[] flight = new byte[0];
    for (int count = 0; count < 2; count++) {
      flight = advanceEngine(client, flight);
      startNanos = System.nanoTime();
      flight = server.advanceHandshake(flight);
      serverNanos += System.nanoTime() - startNanos;
    }
    advanceEngine(client, flight);
    Pair pair = new Pair(client, server);
    exchangeRecords(pair, READING_BYTES);
    return pair;
  }

  private void exchangeRecords(Pair pair, int requestBytes) throws IOException {
    pair.client().wrap(plaintext.clear().limit(requestBytes), records.clear());
    records.flip();
    long startNanos = System.nanoTime();
    pair.server().exchangeRecords(ACKNOWLEDGMENT_BYTES);
    serverNanos += System.nanoTime() - startNanos;
    records.flip();
    while (records.hasRemaining()) {
      pair.client().unwrap(records, plaintext.clear());
    }
    if (plaintext.position() != ACKNOWLEDGMENT_BYTES) {
      throw new IOException("the acknowledgment did not arrive");
    }
  }

  private Server createNativeServer() throws IOException {
    TlsSession session = new NativeSession(nativeContext.retain(), true);
    return new Server() {
      @Override
      public byte[] advanceHandshake(byte[] input) {
        return session.advanceHandshake(input).output;
      }

      @Override
      public void exchangeRecords(int replyBytes) {
        session.decryptRecords(records, plaintext.clear());
        session.encryptRecords(plaintext.clear().limit(replyBytes), records.clear());
      }
    };
  }

  private Server createJdkServer() {
    SSLEngine engine = jdkContext.createSSLEngine();
    engine.setUseClientMode(false);
    engine.setWantClientAuth(true);
    return new Server() {
      @Override
      public byte[] advanceHandshake(byte[] input) throws SSLException {
        return advanceEngine(engine, input);
      }

      @Override
      public void exchangeRecords(int replyBytes) throws SSLException {
        engine.unwrap(records, plaintext.clear());
        engine.wrap(plaintext.clear().limit(replyBytes), records.clear());
      }
    };
  }

  private byte[] advanceEngine(SSLEngine engine, byte[] flight) throws SSLException {
    ByteBuffer input = ByteBuffer.wrap(flight);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    while (true) {
      SSLEngineResult.HandshakeStatus status = engine.getHandshakeStatus();
      if (status == SSLEngineResult.HandshakeStatus.NEED_TASK) {
        requireNonNull(engine.getDelegatedTask()).run();
      } else if (status == SSLEngineResult.HandshakeStatus.NEED_WRAP) {
        byte[] bytes =
            new byte[engine.wrap(ByteBuffer.allocate(0), records.clear()).bytesProduced()];
        records.get(0, bytes);
        output.writeBytes(bytes);
      } else if (input.hasRemaining()) {
        engine.unwrap(input, plaintext.clear());
      } else {
        return output.toByteArray();
      }
    }
  }
}
