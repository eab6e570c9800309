package io.onelog.transport.tls;

import static io.onelog.transport.tls.TlsFixture.CA;
import static io.onelog.transport.tls.TlsFixture.createClient;
import static io.onelog.transport.tls.TlsFixture.createHandler;
import static io.onelog.transport.tls.TlsFixture.issueCertificate;
import static io.onelog.transport.tls.TlsFixture.openSocket;
import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordSizeLimitTest {
  /** The POM sets {@code jsse.enableMFLExtension}, without which the JDK sends no extension. */
  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void shouldSendRecordsOfRequestedSize(String protocol, @TempDir Path directory) throws Exception {
    byte[] expected = new byte[100_000];
    new Random(1).nextBytes(expected);
    try (TlsFixture fixture = new TlsFixture(directory);
        SSLSocket socket =
            openSocket(createClient(null), listenWithReply(fixture, expected), protocol)) {
      SSLParameters parameters = socket.getSSLParameters();
      parameters.setMaximumPacketSize(3000);
      socket.setSSLParameters(parameters);
      socket.getOutputStream().write(0);

      byte[] actual = new byte[expected.length];
      for (int offset = 0, recordBytes; offset < actual.length; offset += recordBytes) {
        recordBytes = socket.getInputStream().read(actual, offset, actual.length - offset);
        assertThat(recordBytes).isBetween(1, 2048);
      }
      assertThat(actual).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "0000, 16384",
    "0005 0001 0001 01, 512",
    "0005 0001 0001 ff, 512",
    "000a 0017 0000 001c 0002 0401, 1024",
    "0006 001c 0002 0000, 63",
    "0006 001c 0002 ffff, 16384",
    "0004 001c 0000, 16384",
    "ffff 0001, 16384"
  })
  void shouldParseExtensions(String extensionsHex, int expectedBytes) {
    String helloHex = "00".repeat(44) + "000213010100" + extensionsHex.replace(" ", "");

    assertThat(ClientHello.parse(HexFormat.of().parseHex(helloHex)).maxRecordBytes())
        .isEqualTo(expectedBytes);
  }

  private static HostPort listenWithReply(TlsFixture fixture, byte[] reply) throws Exception {
    TlsSettings settings =
        fixture.writeSettings(
            "node", issueCertificate(CA, Kind.NODE, "0"), ClientCertificates.NONE);
    return fixture.listen(
        TlsEndpoint.openForClients("mqtt", settings, 2, fixture.loop.getClock(), fixture.metrics),
        connection ->
            createHandler(
                data -> {
                  data.position(data.limit());
                  connection.write(ByteBuffer.wrap(reply));
                }));
  }
}
