package io.onelog.transport.tls;

import static io.onelog.transport.tls.TlsFixture.CA;
import static io.onelog.transport.tls.TlsFixture.createClient;
import static io.onelog.transport.tls.TlsFixture.issueCertificate;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.core.time.ClusterClock;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyExchangeGroupsTest {
  /** RFC 8446, section 4.1.3: the start of the random of a HelloRetryRequest. */
  private static final String RETRY_RANDOM_HEX = "cf21ad74e59a6111";

  @ParameterizedTest
  @CsvSource({
    "24 25 23 29, 24, P-256",
    "24 23 29, 24 29, X25519",
    "29 23, 23, P-256",
    "25 24 29 23, '', X25519",
    "2570 4588 29 23, 2570 4588 29, X25519MLKEM768 X25519 P-256",
    "4588 29, 29, X25519MLKEM768 X25519 P-256",
    "4588 24 23, '', P-256",
    "24 25, 24, X25519MLKEM768 X25519 P-256 P-384 P-521",
    "'', '', X25519MLKEM768 X25519 P-256 P-384 P-521"
  })
  void shouldSelectGroups(String supportedCodes, String keyShareCodes, String expectedNames) {
    assertThat(
            KeyExchangeGroups.selectGroups(parseCodes(supportedCodes), parseCodes(keyShareCodes)))
        .containsExactly(expectedNames.split(" ", -1));
  }

  /** The JDK sends key shares for its first NIST curve and for X25519. */
  @ParameterizedTest
  @CsvSource({
    // The extension key_share of a HelloRetryRequest has only a group.
    "TLSv1.3, secp384r1 secp256r1, 003300020017, true",
    "TLSv1.3, secp384r1 secp256r1 x25519, 00330024001d, false",
    "TLSv1.3, secp256r1 x25519, 003300450017, false",
    "TLSv1.3, secp384r1, 003300650018, false",
    // A ServerKeyExchange has the curve's type and code, and the point's length and form.
    "TLSv1.2, secp521r1 secp384r1 secp256r1, 0300174104, false"
  })
  void shouldAnswerWithFastGroupIfClientHasOne(
      String protocol, String groupNames, String expectedHex, boolean expectsRetry)
      throws Exception {
    SSLEngine client = createClient(null).createSSLEngine();
    client.setUseClientMode(true);
    SSLParameters parameters = client.getSSLParameters();
    parameters.setProtocols(new String[] {protocol});
    parameters.setNamedGroups(groupNames.split(" ", -1));
    client.setSSLParameters(parameters);

    String replyHex = HexFormat.of().formatHex(exchangeHello(client));

    assertThat(replyHex).contains(expectedHex);
    assertThat(replyHex.contains(RETRY_RANDOM_HEX)).isEqualTo(expectsRetry);
  }

  private static byte[] exchangeHello(SSLEngine client) throws Exception {
    ByteBuffer records = ByteBuffer.allocate(1 << 16);
    byte[] hello = new byte[client.wrap(ByteBuffer.allocate(0), records).bytesProduced()];
    records.get(0, hello);
    TlsSession server = createServer(issueCertificate(CA, Kind.NODE, "0"));
    try {
      return server.advanceHandshake(hello).output;
    } finally {
      server.free();
    }
  }

  private static TlsSession createServer(CertifiedKey identity) throws IOException {
    TlsMaterial material = new TlsMaterial(identity, CA.signer().chain(), null);
    ClusterClock clock = ClusterClock.createForHost();
    PeerVerifier verifier = new PeerVerifier(material, Kind.DEVICE, false, clock);
    return new NativeSession(
        new NativeContext(
            material, ClientCertificates.NONE, CipherSuites.DEFAULT, verifier, null, clock),
        true);
  }

  private static List<Integer> parseCodes(String text) {
    return Stream.of(text.split(" ", -1))
        .filter(code -> !code.isEmpty())
        .map(Integer::valueOf)
        .toList();
  }
}
