package io.onelog.transport.tls;

import static io.onelog.transport.tls.TlsFixture.CA;
import static io.onelog.transport.tls.TlsFixture.OTHER_CA;
import static io.onelog.transport.tls.TlsFixture.createClient;
import static io.onelog.transport.tls.TlsFixture.fetchReply;
import static io.onelog.transport.tls.TlsFixture.issueCertificate;
import static io.onelog.transport.tls.TlsFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.onelog.core.HostPort;
import io.onelog.core.codec.TypeId;
import io.onelog.core.net.PeerIdentity.Kind;
import io.onelog.transport.Endpoint;
import io.onelog.transport.Message;
import io.onelog.transport.NetworkMessenger;
import io.onelog.transport.PeerListener;
import io.onelog.transport.TransportConfig;
import io.onelog.transport.tls.CertificateAuthority.Validity;
import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeAuthenticationTest {
  @TypeId(900)
  public record Note(String text) implements Message {}

  private record TestNode(NetworkMessenger messenger, HostPort address) {}

  private final List<String> received = new CopyOnWriteArrayList<>();
  private TlsFixture fixture;

  @BeforeEach
  void createFixture(@TempDir Path directory) {
    fixture = new TlsFixture(directory);
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  private TlsEndpoint openEndpoint(int nodeId, CertifiedKey identity) throws IOException {
    TlsSettings settings =
        fixture.writeSettings("node-" + nodeId, identity, ClientCertificates.REQUIRED);
    return TlsEndpoint.openForCluster(nodeId, settings, fixture.loop.getClock(), fixture.metrics);
  }

  /** Starts a messenger that says it is {@code claimedId}. */
  private TestNode startNode(int claimedId, int certifiedId) throws Exception {
    return startNode(
        claimedId, openEndpoint(certifiedId, issueCertificate(CA, Kind.NODE, "" + certifiedId)));
  }

  private TestNode startNode(int claimedId, TlsEndpoint endpoint) throws IOException {
    HostPort address = TlsFixture.chooseAddress();
    return fixture.loop.call(
        () -> {
          NetworkMessenger messenger =
              new NetworkMessenger(
                  fixture.environment,
                  fixture.createNetwork(address, endpoint),
                  Endpoint.ofNode(claimedId),
                  TransportConfig.DEFAULT);
          messenger.listen(address, address);
          messenger.register(Note.class, (peer, note) -> received.add(peer + " " + note.text()));
          return new TestNode(messenger, address);
        });
  }

  private void sendNote(TestNode sender, int targetId, HostPort address, String text) {
    fixture.loop.execute(
        () -> {
          sender.messenger().setAddress(targetId, address);
          sender.messenger().send(Endpoint.ofNode(targetId), new Note(text));
        });
  }

  @Test
  void shouldExchangeMessagesBetweenCertifiedNodes() throws Exception {
    TestNode first = startNode(1, 1);
    TestNode second = startNode(2, 2);
    String large = "x".repeat(3 << 20);
    sendNote(first, 2, second.address(), large);
    waitUntil(() -> received.size() == 1);
    sendNote(second, 1, first.address(), "reply");
    waitUntil(() -> received.size() == 2);
    assertThat(received).isEqualTo(List.of("1/0 " + large, "2/0 reply"));
  }

  @Test
  void shouldJudgeDatesOfNodesOnlyOnceClusterTimeIsKnown() throws Exception {
    fixture.setClusterTime(Duration.ofDays(2), false);
    sendNote(startNode(1, 1), 2, startNode(2, 2).address(), "note");
    waitUntil(() -> received.size() == 1);

    fixture.setClusterTime(Duration.ofDays(2), true);

    waitUntil(() -> fixture.getCount("onelog.tls.connections.distrusted") > 0);
  }

  @Test
  void shouldRefuseDialerThatClaimsAnotherId() throws Exception {
    sendNote(startNode(3, 1), 2, startNode(2, 2).address(), "note");
    waitUntil(() -> fixture.getCount("onelog.transport.identity_mismatches") > 0);
    assertThat(received).isEmpty();
  }

  @Test
  void shouldSendNothingToListenerWithCertificateOfAnotherNode() throws Exception {
    sendNote(startNode(1, 1), 2, startNode(2, 3).address(), "note");
    waitUntil(() -> fixture.getCount("onelog.transport.identity_mismatches") > 0);
    assertThat(received).isEmpty();
  }

  @Test
  void shouldRefuseDeviceAndUserCertificatesThatAreNamedLikeNode() throws Exception {
    HostPort address = startNode(2, 2).address();
    for (Kind kind : List.of(Kind.DEVICE, Kind.USER)) {
      SSLContext client = createClient(issueCertificate(CA, kind, "1"));
      assertThatThrownBy(() -> fetchReply(client, address, "TLSv1.3"))
          .isInstanceOf(IOException.class);
    }
    waitUntil(() -> fixture.getCount("onelog.tls.refusals", "reason", "wrong_identity") == 2);
  }

  @Test
  void shouldRefuseListenerOfAnotherAuthority() throws Exception {
    TlsSettings settings =
        fixture.writeSettings(
            "other", issueCertificate(OTHER_CA, Kind.NODE, "2"), ClientCertificates.NONE);
    TestNode other =
        startNode(
            2,
            TlsEndpoint.openForClients("x", settings, 1, fixture.loop.getClock(), fixture.metrics));
    sendNote(startNode(1, 1), 2, other.address(), "note");
    waitUntil(() -> fixture.getCount("onelog.tls.refusals", "reason", "untrusted") > 0);
    assertThat(received).isEmpty();
  }

  @Test
  void shouldRejectOwnCertificateThatPeersWouldRefuse() {
    assertThatThrownBy(() -> openEndpoint(1, issueCertificate(CA, Kind.NODE, "2")))
        .hasMessageContaining("it is for node 2, not 1");
    assertThatThrownBy(() -> openEndpoint(1, issueCertificate(CA, Kind.DEVICE, "1")))
        .hasMessageContaining("urn:onelog:node");
    assertThatThrownBy(() -> openEndpoint(1, issueCertificate(OTHER_CA, Kind.NODE, "1")))
        .hasMessageContaining("other nodes would refuse");
  }

  @Test
  void shouldReportRefusalIfPeerDiesDuringHandshake() throws Exception {
    TestNode node = startNode(1, 1);
    fixture.loop.execute(
        () ->
            node.messenger()
                .addListener(
                    new PeerListener() {
                      @Override
                      public void onConnectionRefused(Endpoint peer) {
                        received.add("refused " + peer);
                      }
                    }));
    Socket accepted;
    try (ServerSocket peer = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      sendNote(node, 2, new HostPort("127.0.0.1", peer.getLocalPort()), "note");
      accepted = peer.accept();
      assertThat(accepted.getInputStream().read()).isNotNegative();
    }
    accepted.close();
    waitUntil(() -> received.contains("refused 2/0"));
  }

  @Test
  void shouldConnectNodeWithP521KeyInBothDirectionsWithJdkProvider() throws Exception {
    fixture.setProvider(TlsSettings.Provider.JDK);
    TestNode first =
        startNode(1, openEndpoint(1, ExternalPki.issueCertificate("secp521r1", Kind.NODE, "1")));
    TestNode second = startNode(2, 2);

    sendNote(first, 2, second.address(), "dialed");
    sendNote(startNode(3, 3), 1, first.address(), "accepted");

    waitUntil(() -> received.containsAll(List.of("1/0 dialed", "3/0 accepted")));
  }

  @Test
  void shouldConnectNodesWithDifferentProviders() throws Exception {
    TestNode first = startNode(1, 1);
    TestNode third = startNode(3, 3);
    fixture.setProvider(TlsSettings.Provider.JDK);
    TestNode second = startNode(2, 2);

    sendNote(first, 2, second.address(), "accepted");
    sendNote(second, 3, third.address(), "dialed");

    waitUntil(() -> received.containsAll(List.of("1/0 accepted", "2/0 dialed")));
  }

  @Test
  void shouldKeepCertificateIfPeersCannotVerifyKeyOfRenewal() throws Exception {
    TlsEndpoint endpoint =
        openEndpoint(1, ExternalPki.issueCertificate("secp384r1", Kind.NODE, "1"));

    fixture.writeSettings(
        "node-1",
        ExternalPki.issueCertificate("secp521r1", Kind.NODE, "1"),
        ClientCertificates.REQUIRED);
    endpoint.checkFiles();
    endpoint.checkFiles();

    assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isEqualTo(1);
    sendNote(startNode(1, endpoint), 2, startNode(2, 2).address(), "note");
    waitUntil(() -> received.size() == 1);
  }

  @Test
  void shouldRefuseLongExpiredNodeBeforeClusterTimeIsKnown() throws Exception {
    fixture.setClusterTime(Duration.ZERO, false);
    Validity past = new Validity(Instant.EPOCH, Instant.EPOCH.plusSeconds(1));
    TlsEndpoint expired = openEndpoint(1, CA.issueCertificate(Kind.NODE, "1", List.of(), past));

    sendNote(startNode(1, expired), 2, startNode(2, 2).address(), "note");
    waitUntil(
        () -> !received.isEmpty() || fixture.getCount("onelog.transport.provisional_drops") > 0);

    assertThat(received).isEmpty();
  }

  @Test
  void shouldDistrustConnectedNodeOnceItsCertificateHasExpired() throws Exception {
    fixture.setClusterTime(Duration.ZERO, true);
    PeerVerifier verifier = openEndpoint(2, issueCertificate(CA, Kind.NODE, "2")).getVerifier();
    VerifiedPeer peer = verifyNode(verifier);
    Duration age = Duration.ofDays(30);
    VerifiedPeer agedPeer =
        new VerifiedPeer(
            peer.identity(),
            peer.notAfterMillis(),
            peer.verifiedAtMillis() - age.toMillis(),
            peer.verifiedStepMillis(),
            peer.authorityKeys());

    fixture.setClusterTime(age, true);

    assertThat(verifier.isStillTrusted(agedPeer)).isFalse();
  }

  @Test
  void shouldNotDropMessagesOfNodeWhoseCertificateExpiredAfterHandshake() throws Exception {
    fixture.setClusterTime(Duration.ZERO, true);
    PeerVerifier verifier = openEndpoint(2, issueCertificate(CA, Kind.NODE, "2")).getVerifier();
    VerifiedPeer peer = verifyNode(verifier);
    VerifiedPeer expiredPeer =
        new VerifiedPeer(
            peer.identity(),
            fixture.loop.getClock().getHostMillis() - 1000,
            peer.verifiedAtMillis() - 60_000,
            peer.verifiedStepMillis(),
            peer.authorityKeys());

    assertThat(verifier.isStillTrusted(expiredPeer)).isFalse();
    assertThat(verifier.isProvisional(expiredPeer)).isFalse();
  }

  @Test
  void shouldDistrustRemovedAuthorityWhileOwnCertificateIsInvalid() throws Exception {
    TlsSettings settings =
        fixture.writeSettings(
            "node-2", issueCertificate(CA, Kind.NODE, "2"), ClientCertificates.REQUIRED);
    TlsEndpoint endpoint =
        TlsEndpoint.openForCluster(2, settings, fixture.loop.getClock(), fixture.metrics);
    VerifiedPeer peer = verifyNode(endpoint.getVerifier());

    Files.writeString(settings.caFile(), Pem.formatCertificates(OTHER_CA.signer().chain()));
    endpoint.checkFiles();
    endpoint.checkFiles();

    assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isEqualTo(1);
    assertThat(endpoint.getVerifier().isStillTrusted(peer)).isFalse();
    endpoint.checkFiles();
    assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isEqualTo(1);

    Files.writeString(settings.caFile(), Pem.formatCertificates(CA.signer().chain()));
    endpoint.checkFiles();
    endpoint.checkFiles();

    assertThat(fixture.metrics.get("onelog.tls.files.invalid").gauge().value()).isZero();
    assertThat(endpoint.getVerifier().isStillTrusted(peer)).isTrue();
  }

  private static VerifiedPeer verifyNode(PeerVerifier verifier) throws Exception {
    return verifier.verifyChain(
        issueCertificate(CA, Kind.NODE, "1").chain().toArray(X509Certificate[]::new), false);
  }
}
