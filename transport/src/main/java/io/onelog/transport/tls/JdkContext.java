package io.onelog.transport.tls;

import io.onelog.transport.tls.TlsSettings.ClientCertificates;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** The JDK's form of one version of a listener's files. Unlike BoringSSL, it verifies P-521. */
final class JdkContext implements TlsContext {
  private final KeyManager[] keyManagers;
  private final SecureRandom random = new SecureRandom();
  private final ClientCertificates clientCertificates;
  private final String[] suiteNames;
  private final PeerVerifier verifier;

  JdkContext(
      TlsMaterial material,
      ClientCertificates clientCertificates,
      CipherSuites cipherSuites,
      PeerVerifier verifier)
      throws IOException {
    this.clientCertificates = clientCertificates;
    this.verifier = verifier;
    try {
      keyManagers = JdkTls.createKeyManagers(material.identity());
    } catch (GeneralSecurityException e) {
      throw new IOException("the JDK rejects the certificate or key: " + e.getMessage(), e);
    }
    suiteNames = selectSuites(cipherSuites, createEngine().getEnabledCipherSuites());
  }

  /**
   * Each engine has its own context, so no session is resumed. A resumed session skips the trust
   * manager, and the JDK cannot make a ticket expire with its certificate.
   */
  private SSLEngine createEngine() throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(keyManagers, new TrustManager[] {new SessionTrustManager()}, random);
      return context.createSSLEngine();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot create a TLS context: " + e.getMessage(), e);
    }
  }

  private static String[] selectSuites(CipherSuites suites, String[] enabledNames)
      throws IOException {
    List<String> enabled = List.of(enabledNames);
    for (String name : suites.names()) {
      if (!enabled.contains(name)) {
        throw new IOException("the JDK's TLS provider does not enable the cipher suite " + name);
      }
    }
    String pattern =
        suites.names().isEmpty()
            ? "TLS_(ECDHE_\\w+_WITH_)?(AES_\\d+_GCM|CHACHA20)_.*"
            : "TLS_(AES|CHACHA20)_.*";
    return Stream.concat(
            Arrays.stream(enabledNames).filter(name -> name.matches(pattern)),
            suites.names().stream())
        .distinct()
        .toArray(String[]::new);
  }

  @Override
  public TlsSession createSession(boolean isServer) throws IOException {
    SSLEngine engine = createEngine();
    engine.setUseClientMode(!isServer);
    engine.setEnabledProtocols(new String[] {"TLSv1.3", "TLSv1.2"});
    engine.setEnabledCipherSuites(suiteNames);
    if (isServer && clientCertificates == ClientCertificates.REQUIRED) {
      engine.setNeedClientAuth(true);
    } else if (isServer && clientCertificates == ClientCertificates.OPTIONAL) {
      engine.setWantClientAuth(true);
    }
    return new JdkSession(engine, verifier);
  }

  @Override
  public PeerVerifier getVerifier() {
    return verifier;
  }

  @Override
  public TlsContext retain() {
    return this;
  }

  @Override
  public void release() {}

  private static final class SessionTrustManager implements X509TrustManager {
    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authenticationType)
        throws CertificateException {
      JdkSession.verifyPeerOfCurrentStep(chain);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authenticationType)
        throws CertificateException {
      JdkSession.verifyPeerOfCurrentStep(chain);
    }

    /** As with BoringSSL, a certificate request names no authority. */
    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
