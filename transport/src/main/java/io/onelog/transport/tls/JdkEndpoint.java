package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.onelog.core.net.PeerIdentity;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The reloadable TLS state of a listener that uses the JDK's provider. Thread-safe. */
public final class JdkEndpoint {
  private record Installation(SSLContext context, PeerVerifier verifier) {}

  private final TlsSettings settings;
  private final ClusterClock clock;
  private final HandshakeMetrics handshakeMetrics;
  private final CertificateReloader reloader;
  private volatile @Nullable Installation installation;

  public JdkEndpoint(
      String listenerName, TlsSettings settings, ClusterClock clock, MeterRegistry metrics)
      throws IOException {
    this.settings = settings;
    this.clock = clock;
    this.handshakeMetrics = new HandshakeMetrics(listenerName, metrics);
    this.reloader =
        new CertificateReloader(
            listenerName,
            false,
            settings,
            clock,
            metrics,
            (material, _) -> installMaterial(material));
  }

  /** Reads the files, which blocks. */
  public void checkFiles() {
    reloader.checkFiles();
  }

  /** Returns a server's engine that uses the current files. */
  public SSLEngine createEngine() {
    SSLEngine engine = getCurrentContext().createSSLEngine();
    engine.setUseClientMode(false);
    engine.setSSLParameters(createParameters());
    try {
      // Otherwise an engine that is closed before its first whole record sends no alert.
      engine.beginHandshake();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot start a TLS handshake", e);
    }
    return engine;
  }

  public void recordHandshake(boolean isResumed) {
    handshakeMetrics.recordSuccess(isResumed);
  }

  public void recordFailedHandshake(InetSocketAddress peer, SSLException error) {
    handshakeMetrics.recordFailure(peer, HandshakeFailure.fromJdkError(error));
  }

  public void recordPlaintextPeer(InetSocketAddress peer) {
    handshakeMetrics.recordFailure(
        peer, new HandshakeFailure(HandshakeFailure.Reason.PLAINTEXT, "not a TLS record"));
  }

  /** Returns the versions, cipher suites and client authentication that each engine must use. */
  private SSLParameters createParameters() {
    SSLParameters parameters = getCurrentContext().getDefaultSSLParameters();
    parameters.setProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
    parameters.setCipherSuites(
        Arrays.stream(parameters.getCipherSuites())
            .filter(suite -> suite.matches("TLS_(ECDHE_\\w+_WITH_)?(AES_\\d+_GCM|CHACHA20)_.*"))
            .toArray(String[]::new));
    switch (settings.clientCertificates()) {
      case NONE -> parameters.setWantClientAuth(false);
      case OPTIONAL -> parameters.setWantClientAuth(true);
      case REQUIRED -> parameters.setNeedClientAuth(true);
    }
    return parameters;
  }

  /** Returns the peer of {@code session}, or null if it has no certificate that is still valid. */
  public @Nullable PeerIdentity readIdentity(SSLSession session) {
    try {
      X509Certificate[] chain =
          Arrays.stream(session.getPeerCertificates())
              .map(X509Certificate.class::cast)
              .toArray(X509Certificate[]::new);
      return requireNonNull(installation).verifier().verifyChain(chain, false).identity();
    } catch (SSLPeerUnverifiedException | CertificateException _) {
      return null;
    }
  }

  private void installMaterial(TlsMaterial material) throws IOException {
    PeerVerifier verifier = new PeerVerifier(material, settings.defaultKind(), false, clock);
    X509TrustManager trustManager =
        new X509TrustManager() {
          @Override
          public void checkClientTrusted(X509Certificate[] chain, String authenticationType)
              throws CertificateException {
            verifier.verifyChain(chain, false);
          }

          @Override
          public void checkServerTrusted(X509Certificate[] chain, String authenticationType)
              throws CertificateException {
            throw new CertificateException("this context only accepts connections");
          }

          @Override
          public X509Certificate[] getAcceptedIssuers() {
            return material.authorities().toArray(X509Certificate[]::new);
          }
        };
    installation =
        new Installation(JdkTls.createContext(material.identity(), trustManager), verifier);
  }

  private SSLContext getCurrentContext() {
    return requireNonNull(installation).context();
  }
}
