package io.onelog.transport.tls;

import static io.onelog.core.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.internal.tcnative.CertificateVerifier;
import io.netty.internal.tcnative.Library;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import io.netty.util.internal.NativeLibraryLoader;
import io.netty.util.internal.PlatformDependent;
import io.onelog.core.time.ClusterClock;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * BoringSSL's form of one version of a listener's files. It is freed when it has been replaced and
 * its last session has ended. Thread-safe.
 */
final class NativeContext implements TlsContext {
  private static final int MAX_CHAIN_LENGTH = 8;
  private static final int MAX_CHAIN_BYTES = 16 << 10;
  private static final Object LIBRARY_LOCK = new Object();
  private static boolean isLibraryLoaded;

  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final PeerVerifier verifier;
  private final boolean isCertificateOptional;
  private final ClusterClock clock;
  private final @Nullable TicketKeys ticketKeys;
  private long contextAddress;
  private long chainAddress;
  private long keyAddress;
  private volatile long ticketEpochDay;

  /** With null {@code ticketKeys}, sessions are never resumed. */
  NativeContext(
      TlsMaterial material,
      TlsSettings.ClientCertificates clientCertificates,
      CipherSuites cipherSuites,
      PeerVerifier verifier,
      @Nullable TicketKeys ticketKeys,
      ClusterClock clock)
      throws IOException {
    this.verifier = verifier;
    this.isCertificateOptional = clientCertificates == TlsSettings.ClientCertificates.OPTIONAL;
    this.clock = clock;
    this.ticketKeys = ticketKeys;
    loadLibrary();
    try {
      configureContext(clientCertificates);
      configureCiphers(cipherSuites);
      parseIdentity(material.identity());
      SSL.freeSSL(createSsl(true));
    } catch (Exception e) {
      release();
      throw new IOException("BoringSSL rejects the certificate or key: " + e.getMessage(), e);
    }
  }

  private static void loadLibrary() throws IOException {
    synchronized (LIBRARY_LOCK) {
      try {
        if (!isLibraryLoaded) {
          NativeLibraryLoader.load(
              "netty_tcnative_linux_" + PlatformDependent.normalizedArch(),
              SSL.class.getClassLoader());
          isLibraryLoaded = Library.initialize();
        }
      } catch (Exception | UnsatisfiedLinkError e) {
        throw new IOException("cannot load BoringSSL: " + e.getMessage(), e);
      }
    }
  }

  private void configureContext(TlsSettings.ClientCertificates clientCertificates)
      throws Exception {
    contextAddress =
        SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_2 | SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_COMBINED);
    SSLContext.setOptions(
        contextAddress,
        SSL.SSL_OP_NO_TLSv1
            | SSL.SSL_OP_NO_TLSv1_1
            | (ticketKeys == null ? SSL.SSL_OP_NO_TICKET : 0));
    if (ticketKeys != null) {
      SSLContext.clearOptions(contextAddress, SSL.SSL_OP_NO_TICKET);
    }
    checkInvariant(
        SSLContext.setCurvesList(
            contextAddress, KeyExchangeGroups.ALL_NAMES.toArray(String[]::new)),
        "BoringSSL rejects groups=%s",
        KeyExchangeGroups.ALL_NAMES);
    SSLContext.setSessionIdContext(contextAddress, "onelog".getBytes(US_ASCII));
    SSLContext.setSessionCacheTimeout(contextAddress, TicketKeys.TICKET_LIFETIME.toSeconds());
    SSLContext.setNumTickets(contextAddress, 1);
    SSLContext.setMaxCertList(contextAddress, MAX_CHAIN_BYTES);
    SSLContext.setCertVerifyCallback(
        contextAddress,
        new CertificateVerifier() {
          @Override
          public int verify(long ssl, byte[][] chain, String authenticationType) {
            return NativeSession.verifyPeerOfCurrentStep(chain);
          }
        });
    SSLContext.setVerify(
        contextAddress,
        switch (clientCertificates) {
          case NONE -> SSL.SSL_CVERIFY_NONE;
          case OPTIONAL -> SSL.SSL_CVERIFY_OPTIONAL;
          case REQUIRED -> SSL.SSL_CVERIFY_REQUIRED;
        },
        MAX_CHAIN_LENGTH);
  }

  private void configureCiphers(CipherSuites cipherSuites) throws Exception {
    String ciphers = cipherSuites.formatTls12Ciphers();
    if (ciphers.isEmpty()) {
      SSLContext.setOptions(contextAddress, SSL.SSL_OP_NO_TLSv1_2);
    } else {
      SSLContext.setCipherSuite(contextAddress, ciphers, false);
    }
    if (!cipherSuites.equals(CipherSuites.DEFAULT)) {
      SSLContext.setOptions(contextAddress, SSL.SSL_OP_CIPHER_SERVER_PREFERENCE);
    }
  }

  /** Keeps the server of {@code ssl} from asking for a certificate, unless it requires one. */
  void omitOptionalCertificateRequest(long ssl) {
    if (isCertificateOptional) {
      SSL.setVerify(ssl, SSL.SSL_CVERIFY_NONE, MAX_CHAIN_LENGTH);
    }
  }

  private void parseIdentity(CertifiedKey identity) throws Exception {
    long bio = SSL.newMemBIO();
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment key = arena.allocateFrom(Pem.formatPrivateKey(identity.key()));
      SSL.bioWrite(bio, key.address(), (int) key.byteSize() - 1);
      keyAddress = SSL.parsePrivateKey(bio, null);
      MemorySegment chain = arena.allocateFrom(Pem.formatCertificates(identity.chain()));
      SSL.bioWrite(bio, chain.address(), (int) chain.byteSize() - 1);
      chainAddress = SSL.parseX509Chain(bio);
    } finally {
      SSL.freeBIO(bio);
    }
  }

  /** Returns the address of a new {@code SSL} object, which the caller must free. */
  long createSsl(boolean isServer) throws IOException {
    rotateTicketKeys();
    long ssl = SSL.newSSL(contextAddress, isServer);
    try {
      SSL.setKeyMaterial(ssl, chainAddress, keyAddress);
      return ssl;
    } catch (Exception e) {
      SSL.freeSSL(ssl);
      throw new IOException(e.getMessage(), e);
    }
  }

  private void rotateTicketKeys() {
    long epochDay = TimeUnit.MILLISECONDS.toDays(clock.getTimeMillis());
    if (ticketKeys != null && epochDay != ticketEpochDay) {
      SSLContext.setSessionTicketKeys(contextAddress, ticketKeys.deriveKeys(epochDay));
      ticketEpochDay = epochDay;
    }
  }

  @Override
  public TlsSession createSession(boolean isServer) throws IOException {
    return new NativeSession(this, isServer);
  }

  @Override
  public PeerVerifier getVerifier() {
    return verifier;
  }

  @Override
  public NativeContext retain() {
    referenceCount.incrementAndGet();
    return this;
  }

  @Override
  public void release() {
    if (referenceCount.decrementAndGet() > 0) {
      return;
    }
    if (chainAddress != 0) {
      SSL.freeX509Chain(chainAddress);
    }
    if (keyAddress != 0) {
      SSL.freePrivateKey(keyAddress);
    }
    if (contextAddress != 0) {
      SSLContext.free(contextAddress);
    }
  }
}
