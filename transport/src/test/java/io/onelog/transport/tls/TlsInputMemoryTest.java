package io.onelog.transport.tls;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.core.HostPort;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsInputMemoryTest {
  private static final int FRAME_BYTES = 200_000;

  private final AtomicInteger memoryBytes = new AtomicInteger();
  private final ConnectionHandler handler =
      new ConnectionHandler() {
        @Override
        public void onData(ByteBuffer data) {
          if (data.remaining() == FRAME_BYTES) {
            data.position(data.limit());
          }
        }

        @Override
        public void onInputMemoryChanged(int deltaBytes) {
          memoryBytes.addAndGet(deltaBytes);
        }

        @Override
        public void onClosed() {}
      };

  @Test
  void shouldReportMemoryOfDecryptedBytesUntilTheyAreConsumed(@TempDir Path directory)
      throws Exception {
    try (TlsFixture fixture = new TlsFixture(directory);
        SSLSocket socket =
            TlsFixture.openSocket(
                TlsFixture.createClient(null), startListener(fixture), "TLSv1.3")) {
      socket.getOutputStream().write(new byte[FRAME_BYTES - 1]);
      TlsFixture.waitUntil(() -> memoryBytes.get() >= FRAME_BYTES - 1);
      assertThat(memoryBytes.get()).isLessThanOrEqualTo(3 * FRAME_BYTES);

      socket.getOutputStream().write(0);
      TlsFixture.waitUntil(() -> memoryBytes.get() == 0);
    }
  }

  private HostPort startListener(TlsFixture fixture) throws Exception {
    TlsSettings settings =
        fixture.writeSettings(
            "node",
            TlsFixture.issueCertificate(TlsFixture.CA, Kind.NODE, "0"),
            ClientCertificates.NONE);
    return fixture.listen(
        TlsEndpoint.openForClients("mqtt", settings, 2, fixture.loop.getClock(), fixture.metrics),
        _ -> handler);
  }
}
