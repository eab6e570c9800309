package io.onelog.transport.tls;

import static io.onelog.transport.tls.TlsFixture.CA;
import static io.onelog.transport.tls.TlsFixture.createClient;
import static io.onelog.transport.tls.TlsFixture.fetchReply;
import static io.onelog.transport.tls.TlsFixture.issueCertificate;
import static io.onelog.transport.tls.TlsFixture.openSocket;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CipherSuitesTest {
  private static final String CBC = "TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA";
  private static final String GCM = "TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256";

  private TlsFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new TlsFixture(directory);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void shouldRefuseCbcByDefault() throws Exception {
    HostPort address = listenWithSuites();

    assertThatThrownBy(() -> negotiateSuite(address, CBC)).isInstanceOf(IOException.class);
    assertThat(negotiateSuite(address, CBC, GCM)).isEqualTo(GCM);
  }

  @Test
  void shouldAcceptListedSuitesInTheirOrder() throws Exception {
    HostPort address = listenWithSuites(GCM, CBC);

    assertThat(negotiateSuite(address, CBC)).isEqualTo(CBC);
    assertThat(negotiateSuite(address, CBC, GCM)).isEqualTo(GCM);
    assertThatThrownBy(() -> negotiateSuite(address, "TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384"))
        .isInstanceOf(IOException.class);
    assertThat(fetchReply(createClient(null), address, "TLSv1.3")).isEqualTo("none");
  }

  @Test
  void shouldRefuseTls12IfNoneOfItsSuitesIsListed() throws Exception {
    HostPort address = listenWithSuites("TLS_AES_128_GCM_SHA256");

    assertThatThrownBy(() -> negotiateSuite(address, GCM)).isInstanceOf(IOException.class);
    assertThat(fetchReply(createClient(null), address, "TLSv1.3")).isEqualTo("none");
  }

  /** BoringSSL rejects a list in which it knows no name. */
  @ParameterizedTest
  @MethodSource("listSupportedNames")
  void shouldOpenListenerWithEachSupportedSuite(String name) throws Exception {
    assertThat(fetchReply(createClient(null), listenWithSuites(name), "TLSv1.3")).isEqualTo("none");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALL", "AES128-SHA", "TLS_RSA_WITH_3DES_EDE_CBC_SHA", ""})
  void shouldRejectUnsupportedName(String name) {
    assertThatThrownBy(() -> new CipherSuites(List.of(GCM, name)))
        .hasMessageContaining("'" + name + "' is not supported");
  }

  static List<String> listSupportedNames() {
    return CipherSuites.TLS_1_2_NAMES;
  }

  private HostPort listenWithSuites(String... names) throws Exception {
    TlsSettings settings =
        fixture
            .writeSettings("node", issueCertificate(CA, Kind.NODE, "0"), ClientCertificates.NONE)
            .withCipherSuites(new CipherSuites(List.of(names)));
    return fixture.listenWithIdentityReply(
        TlsEndpoint.openForClients("mqtt", settings, 1, fixture.loop.getClock(), fixture.metrics));
  }

  private static String negotiateSuite(HostPort address, String... offeredNames)
      throws IOException {
    try (SSLSocket socket = openSocket(createClient(null), address, "TLSv1.2")) {
      socket.setEnabledCipherSuites(offeredNames);
      socket.getOutputStream().write(0);
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).isEqualTo("none");
      return socket.getSession().getCipherSuite();
    }
  }
}
