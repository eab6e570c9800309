package io.onelog.transport.tls;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Configures the JDK's TLS provider from PEM files. */
public final class JdkTls {
  private JdkTls() {}

  /**
   * Returns the context of a client.
   *
   * @param caFile the trusted authorities, or null for those of the system
   * @param certificateFile the client's certificate, or null to present none
   * @param keyFile its key, or null if {@code certificateFile} holds that too
   */
  public static SSLContext createClientContext(
      @Nullable Path caFile, @Nullable Path certificateFile, @Nullable Path keyFile)
      throws IOException {
    return createContext(
        certificateFile == null
            ? null
            : CertifiedKey.read(certificateFile, keyFile == null ? certificateFile : keyFile),
        caFile == null ? null : createTrustManager(Pem.read(caFile).parseCertificates()));
  }

  /** With a null {@code trustManager}, the context trusts the system's authorities. */
  public static SSLContext createContext(
      @Nullable CertifiedKey identity, @Nullable X509TrustManager trustManager) throws IOException {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(
          identity == null ? null : createKeyManagers(identity),
          trustManager == null ? null : new TrustManager[] {trustManager},
          null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the certificate " + identity + ": " + e.getMessage(), e);
    }
  }

  /** Returns a PKIX verifier that trusts exactly {@code authorities}. */
  public static X509TrustManager createTrustManager(List<X509Certificate> authorities)
      throws IOException {
    return createTrustManager(authorities, null);
  }

  /** Checks validity periods at {@code date}, or by the host's clock if it is null. */
  static X509TrustManager createTrustManager(
      List<X509Certificate> authorities, @Nullable Instant date) throws IOException {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              authorities.stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              null);
      parameters.setRevocationEnabled(false);
      parameters.setSigProvider(EcdsaProvider.getRegisteredName());
      parameters.setDate(date == null ? null : Date.from(date));
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot use the CA certificates: " + e.getMessage(), e);
    }
  }

  static KeyManager[] createKeyManagers(CertifiedKey identity)
      throws GeneralSecurityException, IOException {
    char[] password = new char[0];
    KeyStore store = createEmptyStore();
    store.setKeyEntry(
        "key", identity.key(), password, identity.chain().toArray(X509Certificate[]::new));
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, password);
    return factory.getKeyManagers();
  }

  /** The store stays in memory, so the format is the one that derives no key from its password. */
  private static KeyStore createEmptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }
}
