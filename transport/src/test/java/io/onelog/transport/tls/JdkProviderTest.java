package io.onelog.transport.tls;

import static io.onelog.transport.tls.TlsFixture.CA;
import static io.onelog.transport.tls.TlsFixture.createClient;
import static io.onelog.transport.tls.TlsFixture.fetchReply;
import static io.onelog.transport.tls.TlsFixture.issueCertificate;
import static io.onelog.transport.tls.TlsFixture.openSocket;
import static io.onelog.transport.tls.TlsFixture.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.onelog.core.HostPort;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import io.onelog.transport.tls.TlsSettings.Provider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

@Tag("slow")
class JdkProviderTest {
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

  @ParameterizedTest
  @CsvSource({"TLSv1.2, setting", "TLSv1.3, setting", "TLSv1.3, key", "TLSv1.3, ca"})
  void shouldAcceptClientCertificateWithP521Key(String protocol, String cause) throws Exception {
    CertifiedKey p521Key = ExternalPki.issueCertificate("secp521r1", Kind.NODE, "0");
    fixture.setProvider(cause.equals("setting") ? Provider.JDK : Provider.AUTO);
    TlsSettings settings =
        fixture.writeSettings(
            "node",
            cause.equals("key") ? p521Key : issueCertificate(CA, Kind.NODE, "0"),
            ClientCertificates.OPTIONAL);
    if (cause.equals("ca")) {
      Files.writeString(
          requireNonNull(settings.caFile()),
          Pem.formatCertificates(List.of(CA.signer().getCertificate(), p521Key.getCertificate())));
    }
    HostPort address = fixture.listenWithIdentityReply(openEndpoint(settings));
    SSLContext client = createClient(ExternalPki.issueCertificate("secp521r1", Kind.DEVICE, "d"));

    // The second handshake offers the first one's ticket.
    assertThat(fetchReply(client, address, protocol)).isEqualTo("DEVICE d");
    assertThat(fetchReply(client, address, protocol)).isEqualTo("DEVICE d");
  }

  @ParameterizedTest
  @CsvSource({"40, false", "100, true"})
  void shouldLimitKeyUpdatesWithJdkProvider(int updateCount, boolean isRefused) throws Exception {
    fixture.setProvider(Provider.JDK);
    HostPort address = listenWithIdentityReply(ClientCertificates.NONE);
    try (SSLSocket socket = openSocket(createClient(null), address, TLS_1_3)) {
      Throwable failure =
          catchThrowable(
              () -> {
                for (int count = 0; count <= updateCount; count++) {
                  socket.startHandshake();
                }
                socket.getOutputStream().write(0);
                assertThat(socket.getInputStream().readAllBytes())
                    .asString(UTF_8)
                    .isEqualTo("none");
              });

      assertThat(failure != null).as("%s", failure).isEqualTo(isRefused);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"BORINGSSL", "JDK"})
  void shouldCloseAtRenegotiation(Provider provider) throws Exception {
    fixture.setProvider(provider);
    HostPort address = listenWithIdentityReply(ClientCertificates.OPTIONAL);
    try (SSLSocket socket = openSocket(createClient(null), address, TLS_1_2)) {
      socket.startHandshake();

      var _ = catchThrowable(socket::startHandshake);

      waitUntil(() -> fixture.getCount("onelog.tls.record.errors") == 1);
    }
  }
}
