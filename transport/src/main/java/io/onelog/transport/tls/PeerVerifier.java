package io.onelog.transport.tls;

import io.onelog.core.net.PeerIdentity;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Date;
import java.util.List;
import java.util.Set;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Decides whether a certificate chain is acceptable, and whom it identifies. Thread-safe. */
final class PeerVerifier {
  /** Makes the JDK require the key usage for signatures, as ECDHE and TLS 1.3 do. */
  private static final String AUTHENTICATION_TYPE = "UNKNOWN";

  /** A refusal with its reason. */
  static final class RefusedException extends CertificateException {
    private final transient HandshakeFailure failure;

    RefusedException(HandshakeFailure failure) {
      super(failure.detail());
      this.failure = failure;
    }

    HandshakeFailure getFailure() {
      return failure;
    }
  }

  /** A trust manager has a fixed validation date, which certificates give in whole seconds. */
  private record DatedTrustManager(Instant date, X509TrustManager manager) {}

  private final List<X509Certificate> authorities;
  private final Set<PublicKey> authorityKeys;
  private final PeerIdentity.Kind defaultKind;
  private final boolean acceptsOnlyNodes;
  private final ClusterClock clock;
  private volatile @Nullable DatedTrustManager trustManager;

  PeerVerifier(
      TlsMaterial material,
      PeerIdentity.Kind defaultKind,
      boolean acceptsOnlyNodes,
      ClusterClock clock) {
    this.authorities = material.authorities();
    this.authorityKeys = Set.copyOf(listKeys(authorities));
    this.defaultKind = defaultKind;
    this.acceptsOnlyNodes = acceptsOnlyNodes;
    this.clock = clock;
  }

  /** Checks the signatures, validity periods, key usages and the identity. */
  VerifiedPeer verifyChain(X509Certificate[] chain, boolean isServer) throws RefusedException {
    return verifyChainAtDate(chain, isServer, chooseDate(List.of(chain)));
  }

  /** Like {@link #verifyChain}, at a time at which the certificates are valid. */
  VerifiedPeer verifyChainIgnoringTime(X509Certificate[] chain, boolean isServer)
      throws RefusedException {
    return verifyChainAtDate(
        chain, isServer, Instant.ofEpochMilli(clampToValidity(List.of(chain))));
  }

  /** Repeats the checks whose result can change during the life of a session ticket. */
  VerifiedPeer verifyResumedChain(List<X509Certificate> chain) throws RefusedException {
    return identifyPeer(chain, chooseDate(chain));
  }

  /** Returns the time until a certificate of the chain of {@code peer} expires. */
  Duration computeRemainingValidity(VerifiedPeer peer) {
    return Duration.ofMillis(Math.max(0, peer.notAfterMillis() - clock.getTimeMillis()));
  }

  /**
   * Returns whether the connection of {@code peer} may stay open. A step of cluster time does not
   * close a node's connection, which its correction needs. A CA file without any usable certificate
   * is taken for an accident: it refuses only new connections.
   */
  boolean isStillTrusted(VerifiedPeer peer) {
    long stepMillis =
        acceptsOnlyNodes ? clock.getObservedStepMillis() - peer.verifiedStepMillis() : 0;
    long nowMillis = clock.getEarliestMillis() - Math.max(0, stepMillis);
    boolean isExpired = clock.hasBounds() && nowMillis > peer.notAfterMillis();
    return !isExpired && (authorities.isEmpty() || authorityKeys.containsAll(peer.authorityKeys()));
  }

  /**
   * See {@link io.onelog.core.net.Connection#isPeerProvisional}. A certificate that expires after
   * the handshake may have been renewed, so its connection works until it is closed.
   */
  boolean isProvisional(VerifiedPeer peer) {
    long ageMillis = clock.getMonotonicMillis() - peer.verifiedAtMillis();
    return clock.getHostMillis() - ageMillis > peer.notAfterMillis()
        && !(clock.hasSeenAgreement() && isStillTrusted(peer));
  }

  /**
   * Returns the possible time that is most favorable to {@code chain}. A node learns the time from
   * other nodes, so until then it cannot judge their dates; {@link #isStillTrusted} does so later.
   */
  private Instant chooseDate(List<X509Certificate> chain) {
    long dateMillis = clampToValidity(chain);
    return Instant.ofEpochMilli(
        acceptsOnlyNodes && !clock.hasBounds()
            ? dateMillis
            : Math.max(clock.getEarliestMillis(), Math.min(dateMillis, clock.getLatestMillis())));
  }

  private long clampToValidity(List<X509Certificate> chain) {
    long dateMillis = clock.getTimeMillis();
    for (X509Certificate link : chain.reversed()) {
      dateMillis = Math.max(dateMillis, link.getNotBefore().toInstant().toEpochMilli());
      dateMillis = Math.min(dateMillis, link.getNotAfter().toInstant().toEpochMilli());
    }
    return dateMillis;
  }

  private X509TrustManager getTrustManager(Instant date) throws IOException {
    DatedTrustManager current = trustManager;
    if (current == null || !current.date().equals(date)) {
      current = new DatedTrustManager(date, JdkTls.createTrustManager(authorities, date));
      trustManager = current;
    }
    return current.manager();
  }

  private VerifiedPeer verifyChainAtDate(X509Certificate[] chain, boolean isServer, Instant date)
      throws RefusedException {
    try {
      X509TrustManager manager = getTrustManager(date.truncatedTo(ChronoUnit.SECONDS));
      if (isServer) {
        manager.checkServerTrusted(chain, AUTHENTICATION_TYPE);
      } else {
        manager.checkClientTrusted(chain, AUTHENTICATION_TYPE);
      }
    } catch (CertificateException | IOException | RuntimeException e) {
      throw new RefusedException(HandshakeFailure.fromVerification(e));
    }
    return identifyPeer(List.of(chain), date);
  }

  private VerifiedPeer identifyPeer(List<X509Certificate> chain, Instant date)
      throws RefusedException {
    X509Certificate certificate = chain.getFirst();
    try {
      certificate.checkValidity(Date.from(date));
    } catch (CertificateException e) {
      throw new RefusedException(HandshakeFailure.fromVerification(e));
    }
    return new VerifiedPeer(
        readIdentity(certificate),
        computeExpiryMillis(chain, date),
        clock.getMonotonicMillis(),
        clock.getObservedStepMillis(),
        listKeys(Issuers.selectIssuers(chain, authorities)));
  }

  /** A certificate that had expired at {@code date} was not needed for the verification. */
  private static long computeExpiryMillis(List<X509Certificate> chain, Instant date) {
    long dateMillis = date.truncatedTo(ChronoUnit.SECONDS).toEpochMilli();
    return chain.stream()
        .mapToLong(link -> link.getNotAfter().toInstant().toEpochMilli())
        .filter(notAfterMillis -> notAfterMillis >= dateMillis)
        .min()
        .orElseThrow();
  }

  private static List<PublicKey> listKeys(List<X509Certificate> certificates) {
    return certificates.stream().map(X509Certificate::getPublicKey).toList();
  }

  private PeerIdentity readIdentity(X509Certificate certificate) throws RefusedException {
    try {
      PeerIdentity identity = CertificateIdentities.readIdentity(certificate, defaultKind);
      if (acceptsOnlyNodes && !identity.kind().isNode()) {
        throw new CertificateException("the certificate has no URN urn:onelog:node:ID");
      }
      return identity;
    } catch (CertificateException e) {
      throw new RefusedException(
          new HandshakeFailure(
              HandshakeFailure.Reason.WRONG_IDENTITY, String.valueOf(e.getMessage())));
    }
  }
}
