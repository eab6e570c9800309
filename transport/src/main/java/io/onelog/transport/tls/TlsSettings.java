package io.onelog.transport.tls;

import io.onelog.core.net.PeerIdentity;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The TLS settings of one listener.
 *
 * @param certificateFile the listener's certificate, followed by any intermediate certificates
 * @param caFile the authorities that the peer's certificate must chain to
 * @param ticketSecretFile the secret from which session ticket keys are derived. A session resumes
 *     on every node that has the same one; with null, only in the process that created it.
 * @param defaultKind the kind of a peer whose certificate has no Onelog URN
 * @param cipherSuites does not apply to HTTP
 * @param provider does not apply to HTTP, which always uses the JDK
 */
public record TlsSettings(
    Path certificateFile,
    Path keyFile,
    @Nullable Path caFile,
    @Nullable Path ticketSecretFile,
    ClientCertificates clientCertificates,
    PeerIdentity.Kind defaultKind,
    CipherSuites cipherSuites,
    Provider provider) {

  /** The TLS library of a listener. */
  public enum Provider {
    /** BoringSSL, unless the listener's files have a P-521 key. */
    AUTO,
    BORINGSSL,
    /**
     * Accepts peers with P-521 keys. It is not the default because it needs more CPU and resumes no
     * sessions. See journal/2741-p521-through-the-jdk.md.
     */
    JDK
  }

  /** Whether a listener asks for a certificate. One that is presented must always be valid. */
  public enum ClientCertificates {
    NONE,
    OPTIONAL,
    REQUIRED
  }

  public TlsSettings {
    if (caFile == null && clientCertificates != ClientCertificates.NONE) {
      throw new IllegalArgumentException("ca is required to verify the peer's certificate");
    }
    if (defaultKind.isNode()) {
      throw new IllegalArgumentException("default_identity must be device or user");
    }
  }

  public TlsSettings withCipherSuites(CipherSuites newSuites) {
    return new TlsSettings(
        certificateFile,
        keyFile,
        caFile,
        ticketSecretFile,
        clientCertificates,
        defaultKind,
        newSuites,
        provider);
  }

  public TlsSettings withProvider(Provider newProvider) {
    return new TlsSettings(
        certificateFile,
        keyFile,
        caFile,
        ticketSecretFile,
        clientCertificates,
        defaultKind,
        cipherSuites,
        newProvider);
  }
}
