package io.onelog.transport.tls;

import static io.onelog.testkit.ExpectedFailure.expectFailure;
import static io.onelog.transport.tls.TlsFixture.CA;
import static io.onelog.transport.tls.TlsFixture.OTHER_CA;
import static io.onelog.transport.tls.TlsFixture.createClient;
import static io.onelog.transport.tls.TlsFixture.createHandler;
import static io.onelog.transport.tls.TlsFixture.fetchReply;
import static io.onelog.transport.tls.TlsFixture.issueCertificate;
import static io.onelog.transport.tls.TlsFixture.openSocket;
import static io.onelog.transport.tls.TlsFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.core.time.ClusterClock;
import io.onelog.transport.tls.CertificateAuthority.Validity;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import io.onelog.transport.tls.TlsSettings.Provider;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class TlsListenerTest {
  private static final String TLS_1_2 = "TLSv1.2";
  private static final String TLS_1_3 = "TLSv1.3";

  private TlsFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new TlsFixture(directory);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private TlsSettings writeSettings(ClientCertificates mode) throws Exception {
    return fixture.writeSettings("node", issueCertificate(CA, Kind.NODE, "0"), mode);
  }

  private TlsEndpoint openEndpoint(TlsSettings settings) throws IOException {
    return TlsEndpoint.openForClients(
        "mqtt", settings, 2, fixture.loop.getClock(), fixture.metrics);
  }

  private HostPort listenWithIdentityReply(ClientCertificates mode) throws Exception {
    return fixture.listenWithIdentityReply(openEndpoint(writeSettings(mode)));
  }

  private void expectRefusal(SSLContext client, HostPort address, String protocol, String reason) {
    assertThatThrownBy(() -> fetchReply(client, address, protocol)).isInstanceOf(IOException.class);
    waitUntil(() -> fixture.getCount("onelog.tls.refusals", "reason", reason) == 1);
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, BORINGSSL", "TLSv1.3, BORINGSSL", "TLSv1.2, JDK", "TLSv1.3, JDK"})
  void shouldEchoLargeStreamWhileHandlerPausesAndConsumesPartially(
      String protocol, Provider provider) throws Exception {
    fixture.setProvider(provider);
    HostPort address =
        fixture.listen(
            openEndpoint(writeSettings(ClientCertificates.NONE)),
            connection -> {
              connection.write(UTF_8.encode("early"));
              return createHandler(
                  data -> {
                    int length = data.remaining() / 1000 * 1000;
                    connection.write(data.slice(data.position(), length));
                    data.position(data.position() + length);
                    if (length > 0) {
                      connection.setReadEnabled(false);
                      fixture.loop.execute(() -> connection.setReadEnabled(true));
                    }
                  });
            });
    byte[] bytes = new byte[8_000_000];
    new Random(1).nextBytes(bytes);
    try (SSLSocket socket = openSocket(createClient(null), address, protocol)) {
      socket.getOutputStream().write(bytes);
      assertThat(socket.getInputStream().readNBytes(5)).asString(UTF_8).isEqualTo("early");
      assertThat(ByteBuffer.wrap(socket.getInputStream().readNBytes(bytes.length)))
          .isEqualTo(ByteBuffer.wrap(bytes));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldDeliverBytesBeforeClosureAlertToHandlerThatPaused(Provider provider) throws Exception {
    fixture.setProvider(provider);
    StringBuilder received = new StringBuilder();
    CompletableFuture<String> closed = new CompletableFuture<>();
    HostPort address =
        fixture.listen(
            openEndpoint(writeSettings(ClientCertificates.NONE)),
            connection ->
                new ConnectionHandler() {
                  @Override
                  public void onData(ByteBuffer data) {
                    received.append((char) data.get());
                    connection.setReadEnabled(false);
                    fixture.loop.execute(() -> connection.setReadEnabled(true));
                  }

                  @Override
                  public void onClosed() {
                    closed.complete(received.toString());
                  }
                });
    try (SSLSocket socket = openSocket(createClient(null), address, TLS_1_2)) {
      socket.getOutputStream().write("abcdef".getBytes(UTF_8));
    }
    assertThat(closed.get(TlsFixture.TIMEOUT_SECONDS, TimeUnit.SECONDS)).isEqualTo("abcdef");
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldReportNoUnreadInputAfterClosureAlertWithoutFin(Provider provider) throws Exception {
    fixture.setProvider(provider);
    CompletableFuture<Connection> accepted = new CompletableFuture<>();
    HostPort address =
        fixture.listen(
            openEndpoint(writeSettings(ClientCertificates.NONE)),
            connection -> {
              accepted.complete(connection);
              return TlsFixture.createHandler(data -> data.position(data.limit()));
            });
    try (Socket tcpSocket = new Socket(address.host(), address.port());
        Socket socket =
            createClient(null)
                .getSocketFactory()
                .createSocket(tcpSocket, address.host(), address.port(), false)) {
      socket.getOutputStream().write(0);
      socket.shutdownOutput();
      assertThat(socket.getInputStream().read()).isNegative();

      assertThat(fixture.loop.call(accepted.get()::hasUnreadInput)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, BORINGSSL", "TLSv1.3, BORINGSSL", "TLSv1.2, JDK", "TLSv1.3, JDK"})
  void shouldReportIdentityOfOptionalCertificate(String protocol, Provider provider)
      throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.OPTIONAL);
    String name = "a+b %/é urn:onelog:node:1";
    assertThat(fetchReply(createClient(null), address, protocol)).isEqualTo("none");
    assertThat(fetchReply(createClient(issueCertificate(CA, Kind.DEVICE, name)), address, protocol))
        .isEqualTo("DEVICE " + name);
    assertThat(fetchReply(createClient(issueCertificate(CA, Kind.USER, "app")), address, protocol))
        .isEqualTo("USER app");
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, BORINGSSL", "TLSv1.3, BORINGSSL", "TLSv1.2, JDK", "TLSv1.3, JDK"})
  void shouldRefuseMissingUntrustedAndExpiredCertificates(String protocol, Provider provider)
      throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.REQUIRED);
    Validity past = new Validity(Instant.EPOCH, Instant.now().minusSeconds(10));
    expectRefusal(createClient(null), address, protocol, "no_certificate");
    expectRefusal(
        createClient(issueCertificate(OTHER_CA, Kind.DEVICE, "d")), address, protocol, "untrusted");
    expectRefusal(
        createClient(CA.issueCertificate(Kind.DEVICE, "d", List.of(), past)),
        address,
        protocol,
        "expired");
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldRefuseCertificateWithoutItsKey(Provider provider) throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.OPTIONAL);
    CertifiedKey mismatched =
        new CertifiedKey(
            issueCertificate(CA, Kind.DEVICE, "a").chain(),
            issueCertificate(CA, Kind.DEVICE, "b").key());
    expectRefusal(createClient(mismatched), address, TLS_1_3, "protocol");
  }

  @Test
  void shouldContinueAfterKeyUpdates() throws Exception {
    HostPort address = listenWithIdentityReply(ClientCertificates.NONE);
    try (SSLSocket socket = openSocket(createClient(null), address, TLS_1_3)) {
      // In TLS 1.3, each further handshake of the JDK is a KeyUpdate that requests one in return.
      for (int count = 0; count < 5; count++) {
        socket.startHandshake();
      }
      socket.getOutputStream().write(0);
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).isEqualTo("none");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldAcceptOneByteAtATimeAndCloseAtCorruptRecord(Provider provider) throws Exception {
    fixture.setProvider(provider);
    HostPort address =
        fixture.listen(
            openEndpoint(writeSettings(ClientCertificates.NONE)),
            connection ->
                createHandler(
                    data -> {
                      connection.write(data);
                      data.position(data.limit());
                    }));
    try (Socket plain = new BytewiseSocket(address);
        Socket socket = createClient(null).getSocketFactory().createSocket(plain, "a", 1, true)) {
      socket.getOutputStream().write(7);
      assertThat(socket.getInputStream().read()).isEqualTo(7);
      plain.getOutputStream().write(Arrays.copyOf(new byte[] {23, 3, 3, 0, 20}, 25));
      waitUntil(() -> fixture.getCount("onelog.tls.record.errors") == 1);
    }
  }

  private static final class BytewiseSocket extends Socket {
    BytewiseSocket(HostPort address) throws IOException {
      super(address.host(), address.port());
      setTcpNoDelay(true);
      setSoTimeout(TlsFixture.TIMEOUT_SECONDS * 1000);
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      // This class passes an array on in single bytes.
      return new FilterOutputStream(super.getOutputStream());
    }
  }

  @Test
  void shouldClosePlaintextConnection() throws Exception {
    HostPort address = listenWithIdentityReply(ClientCertificates.NONE);
    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write(new byte[] {0x10, 0x0C});
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(fixture.getCount("onelog.tls.refusals", "reason", "plaintext")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {TLS_1_2, TLS_1_3})
  void shouldResumeSessionWithItsIdentityOnAnotherEndpoint(String protocol) throws Exception {
    SSLContext client = createClient(issueCertificate(CA, Kind.DEVICE, "meter"));
    for (int index = 0; index < 3; index++) {
      assertThat(fetchReply(client, listenWithIdentityReply(ClientCertificates.REQUIRED), protocol))
          .isEqualTo("DEVICE meter");
    }
    assertThat(fixture.getCount("onelog.tls.handshakes", "type", "resumed")).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, BORINGSSL", "TLSv1.3, BORINGSSL", "TLSv1.2, JDK", "TLSv1.3, JDK"})
  void shouldNotResumeSessionWhoseCertificateHasExpired(String protocol, Provider provider)
      throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.REQUIRED);
    assertThat(fetchReply(createClient(issueCertificate(CA, Kind.USER, "u")), address, TLS_1_3))
        .isEqualTo("USER u");
    Instant expiry = Instant.now().plusSeconds(3);
    SSLContext client =
        createClient(
            CA.issueCertificate(Kind.DEVICE, "d", List.of(), new Validity(Instant.EPOCH, expiry)));
    assertThat(fetchReply(client, address, protocol)).isEqualTo("DEVICE d");
    waitUntil(() -> Instant.now().isAfter(expiry.plusSeconds(1)));

    // Only a full handshake ends with an alert, and it lets a client present a renewed certificate.
    expectRefusal(client, address, protocol, "expired");
  }

  @Test
  void shouldNotResumeSessionWhoseIntermediateHasExpired() throws Exception {
    HostPort address = listenWithIdentityReply(ClientCertificates.REQUIRED);
    assertThat(fetchReply(createClient(issueCertificate(CA, Kind.USER, "u")), address, TLS_1_3))
        .isEqualTo("USER u");
    Instant expiry = Instant.now().plusSeconds(5);
    CertificateAuthority intermediate =
        ExternalPki.createIntermediate(new Validity(Instant.EPOCH, expiry));
    SSLContext client = createClient(issueCertificate(intermediate, Kind.DEVICE, "d"));
    assertThat(fetchReply(client, address, TLS_1_3)).isEqualTo("DEVICE d");
    waitUntil(() -> Instant.now().isAfter(expiry.plusSeconds(1)));

    expectRefusal(client, address, TLS_1_3, "expired");
  }

  @Test
  void shouldDistrustPeerOnceItsIntermediateHasExpired() throws Exception {
    fixture.setClusterTime(Duration.ZERO, true);
    PeerVerifier verifier = openEndpoint(writeSettings(ClientCertificates.REQUIRED)).getVerifier();
    CertificateAuthority intermediate =
        ExternalPki.createIntermediate(new Validity(Instant.EPOCH, Instant.now().plusSeconds(600)));
    CertifiedKey device = issueCertificate(intermediate, Kind.DEVICE, "d");
    VerifiedPeer peer = verifier.verifyChain(device.chain().toArray(X509Certificate[]::new), false);
    assertThat(verifier.isStillTrusted(peer)).isTrue();

    fixture.setClusterTime(Duration.ofMinutes(20), true);

    assertThat(verifier.isStillTrusted(peer)).isFalse();
  }

  @Test
  void shouldRefuseTicketWhoseCertificateHasExpiredOnlyInClusterTime() throws Exception {
    HostPort address = listenWithIdentityReply(ClientCertificates.REQUIRED);
    SSLContext client = createClient(issueCertificate(CA, Kind.DEVICE, "d"));
    assertThat(fetchReply(client, address, TLS_1_3)).isEqualTo("DEVICE d");

    fixture.setClusterTime(Duration.ofDays(2), true);

    try (SSLSocket socket = openSocket(client, address, TLS_1_3)) {
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
    assertThat(fixture.getCount("onelog.tls.refusals", "reason", "expired")).isEqualTo(1);
  }

  @Test
  void shouldNotResumeSessionOfRemovedAuthority() throws Exception {
    TlsSettings settings = writeSettings(ClientCertificates.REQUIRED);
    TlsEndpoint endpoint = openEndpoint(settings);
    HostPort address = fixture.listenWithIdentityReply(endpoint);
    SSLContext client = createClient(issueCertificate(CA, Kind.DEVICE, "d"));
    assertThat(fetchReply(client, address, TLS_1_3)).isEqualTo("DEVICE d");

    Files.writeString(
        requireNonNull(settings.caFile()), Pem.formatCertificates(OTHER_CA.signer().chain()));
    endpoint.checkFiles();
    endpoint.checkFiles();

    expectRefusal(client, address, TLS_1_3, "untrusted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"malformed", "truncated", "commented", "invalid-key", "short-secret"})
  void shouldRemoveAuthorityAndItsConnectionsDespiteOtherErrors(String variant) throws Exception {
    TlsSettings settings = writeSettings(ClientCertificates.REQUIRED);
    String removed = Pem.formatCertificates(CA.signer().chain());
    String kept = Pem.formatCertificates(OTHER_CA.signer().chain());
    Path caFile = Files.writeString(requireNonNull(settings.caFile()), removed + kept);
    TlsEndpoint endpoint = openEndpoint(settings);
    HostPort address = fixture.listenWithIdentityReply(endpoint);
    SSLContext removedClient = createClient(issueCertificate(CA, Kind.DEVICE, "removed"));
    SSLContext keptClient = createClient(issueCertificate(OTHER_CA, Kind.DEVICE, "kept"));
    try (SSLSocket removedSocket = openSocket(removedClient, address, TLS_1_2);
        SSLSocket keptSocket = openSocket(keptClient, address, TLS_1_2)) {
      removedSocket.startHandshake();
      keptSocket.startHandshake();

      Files.writeString(caFile, kept);
      switch (variant) {
        case "malformed" -> Files.writeString(caFile, removed.replace("MII", "AAA") + kept);
        case "truncated" -> Files.writeString(caFile, kept + removed.substring(0, 200));
        case "commented" -> Files.writeString(caFile, removed.replaceAll("(?m)^", "# ") + kept);
        case "invalid-key" -> Files.writeString(settings.keyFile(), "");
        default -> Files.writeString(requireNonNull(settings.ticketSecretFile()), "short");
      }
      endpoint.checkFiles();
      endpoint.checkFiles();

      expectRefusal(removedClient, address, TLS_1_2, "untrusted");
      assertThat(removedSocket.getInputStream().read()).isNegative();
      keptSocket.getOutputStream().write(0);
      assertThat(keptSocket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .isEqualTo("DEVICE kept");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldJudgeCertificateByClusterTimeAndCloseConnectionAtExpiry(Provider provider)
      throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.REQUIRED);
    CertifiedKey device = issueCertificate(CA, Kind.DEVICE, "d");
    try (SSLSocket socket = openSocket(createClient(device), address, TLS_1_2)) {
      socket.startHandshake();

      fixture.setClusterTime(Duration.ofDays(2), true);

      assertThat(socket.getInputStream().read()).isNegative();
    }
    expectRefusal(createClient(device), address, TLS_1_3, "expired");
  }

  @Test
  void shouldReloadOnlyCompleteFilesAndKeepOpenConnections() throws Exception {
    CertifiedKey first = issueCertificate(CA, Kind.NODE, "0");
    CertifiedKey second = issueCertificate(CA, Kind.NODE, "0");
    TlsSettings settings = fixture.writeSettings("node", first, ClientCertificates.NONE);
    TlsEndpoint endpoint = openEndpoint(settings);
    HostPort address = fixture.listenWithIdentityReply(endpoint);
    String text = Pem.formatCertificates(second.chain());
    try (SSLSocket earlier = openSocket(createClient(null), address, TLS_1_3)) {
      earlier.startHandshake();
      for (String incomplete : List.of("", text.substring(0, 200), text)) {
        Files.writeString(settings.certificateFile(), incomplete);
        for (int count = 0; count < 3; count++) {
          endpoint.checkFiles();
        }
        assertThat(fetchCertificate(address)).isEqualTo(first.getCertificate());
      }
      assertThat(fixture.getCount("onelog.tls.reloads", "result", "failure")).isEqualTo(3);
      assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isEqualTo(1);

      Files.writeString(settings.keyFile(), Pem.formatPrivateKey(second.key()));
      endpoint.checkFiles();
      assertThat(fetchCertificate(address)).isEqualTo(first.getCertificate());
      endpoint.checkFiles();
      assertThat(fetchCertificate(address)).isEqualTo(second.getCertificate());
      assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isZero();

      earlier.getOutputStream().write(0);
      assertThat(earlier.getInputStream().readAllBytes()).asString(UTF_8).isEqualTo("none");
    }
  }

  private static Object fetchCertificate(HostPort address) throws IOException {
    try (SSLSocket socket = openSocket(createClient(null), address, TLS_1_3)) {
      return socket.getSession().getPeerCertificates()[0];
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {TLS_1_2, TLS_1_3})
  void shouldKeepResumedSessionOfIntermediateWhenOtherAuthorityIsRemoved(String protocol)
      throws Exception {
    TlsSettings settings = writeSettings(ClientCertificates.REQUIRED);
    String kept = Pem.formatCertificates(CA.signer().chain());
    Path caFile = requireNonNull(settings.caFile());
    Files.writeString(caFile, kept + Pem.formatCertificates(OTHER_CA.signer().chain()));
    TlsEndpoint endpoint = openEndpoint(settings);
    HostPort address = fixture.listenWithIdentityReply(endpoint);
    SSLContext client =
        createClient(
            issueCertificate(ExternalPki.createIntermediate(TlsFixture.VALID), Kind.DEVICE, "d"));
    assertThat(fetchReply(client, address, protocol)).isEqualTo("DEVICE d");

    try (SSLSocket resumed = openSocket(client, address, protocol);
        SSLSocket removed =
            openSocket(
                createClient(issueCertificate(OTHER_CA, Kind.DEVICE, "e")), address, protocol)) {
      resumed.startHandshake();
      removed.startHandshake();
      waitUntil(() -> fixture.getCount("onelog.tls.handshakes") == 3);
      assertThat(fixture.getCount("onelog.tls.handshakes", "type", "resumed")).isEqualTo(1);
      Files.writeString(caFile, kept);
      endpoint.checkFiles();
      endpoint.checkFiles();

      assertThat(removed.getInputStream().read()).isNegative();
      resumed.getOutputStream().write(0);
      assertThat(resumed.getInputStream().readAllBytes()).asString(UTF_8).isEqualTo("DEVICE d");
    }
  }

  @Test
  void shouldKeepCertificateIfRenewalHasExpiredIntermediate() throws Exception {
    TlsEndpoint endpoint = openEndpoint(writeSettings(ClientCertificates.NONE));
    HostPort address = fixture.listenWithIdentityReply(endpoint);
    Object previous = fetchCertificate(address);
    CertificateAuthority expired =
        ExternalPki.createIntermediate(new Validity(Instant.EPOCH, Instant.now().minusSeconds(60)));

    fixture.writeSettings(
        "node", issueCertificate(expired, Kind.NODE, "0"), ClientCertificates.NONE);
    endpoint.checkFiles();
    endpoint.checkFiles();

    assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isEqualTo(1);
    assertThat(fetchCertificate(address)).isEqualTo(previous);
  }

  /** The key exchange is restricted to another group than that of the certificate. */
  @Test
  void shouldAcceptClientCertificateWithP384Key() throws Exception {
    HostPort address = listenWithIdentityReply(ClientCertificates.OPTIONAL);
    CertifiedKey identity = ExternalPki.issueCertificate("secp384r1", Kind.DEVICE, "d");

    assertThat(fetchReply(createClient(identity), address, TLS_1_3)).isEqualTo("DEVICE d");
    assertThat(fetchReply(createClient(identity), address, TLS_1_2)).isEqualTo("DEVICE d");
  }

  @Test
  void shouldContinueAfterManyConsecutiveKeyUpdates() throws Exception {
    HostPort address = listenWithIdentityReply(ClientCertificates.NONE);
    try (SSLSocket socket = openSocket(createClient(null), address, TLS_1_3)) {
      socket.startHandshake();

      expectFailure(
          "key-update-aborts-consumer",
          () ->
              assertThatCode(
                      () -> {
                        for (int count = 0; count < 40; count++) {
                          socket.startHandshake();
                        }
                        socket.getOutputStream().write(0);
                        assertThat(socket.getInputStream().readAllBytes())
                            .asString(UTF_8)
                            .isEqualTo("none");
                      })
                  .doesNotThrowAnyException());
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldRequestOptionalCertificateFromWebSocketLibrary(Provider provider) throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.OPTIONAL);
    // The client sends its certificate exactly if the server requests one.
    try (SSLSocket socket =
        openSocket(createClient(issueCertificate(CA, Kind.USER, "u")), address, TLS_1_3)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setApplicationProtocols(new String[] {"http/1.1"});
      socket.setSSLParameters(parameters);
      socket.startHandshake();

      assertThat(socket.getSession().getLocalCertificates()).isNotNull();
    }
  }

  @Test
  void shouldRefuseTicketWhoseCertificateNoTrustedAuthorityIssued() throws Exception {
    TlsSettings settings = writeSettings(ClientCertificates.REQUIRED);
    ClusterClock clock = fixture.loop.getClock();
    CertifiedKey node = issueCertificate(CA, Kind.NODE, "1");
    TlsMaterial material =
        TlsMaterial.parse(node, TlsMaterial.Contents.read(settings), new ArrayList<>());
    PeerVerifier verifier =
        new PeerVerifier(
            new TlsMaterial(node, OTHER_CA.signer().chain(), null), Kind.DEVICE, false, clock);
    TlsEndpoint ticketIssuer = openEndpoint(settings);
    ticketIssuer.replaceContext(
        new NativeContext(
            material,
            ClientCertificates.REQUIRED,
            CipherSuites.DEFAULT,
            verifier,
            new TicketKeys("mqtt", settings, material),
            clock));
    SSLContext client = createClient(issueCertificate(OTHER_CA, Kind.USER, "admin"));
    assertThat(fetchReply(client, fixture.listenWithIdentityReply(ticketIssuer), TLS_1_3))
        .isEqualTo("USER admin");

    try (SSLSocket socket =
        openSocket(client, fixture.listenWithIdentityReply(openEndpoint(settings)), TLS_1_3)) {
      socket.startHandshake();
      waitUntil(
          () ->
              fixture.getCount("onelog.tls.handshakes") + fixture.getCount("onelog.tls.refusals")
                  == 2);
    }

    expectFailure(
        "ticket-secret-impersonates",
        () -> assertThat(fixture.getCount("onelog.tls.refusals")).isOne());
  }
}
