package io.onelog.transport.tls;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.netty.channel.unix.Buffer;
import io.netty.internal.tcnative.CertificateVerifier;
import io.netty.internal.tcnative.SSL;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * BoringSSL's state for one connection. It reads and writes the caller's direct buffers, and holds
 * a buffer of its own only for an incomplete record. One thread uses it at a time.
 */
final class NativeSession implements TlsSession {
  /** Holds what BoringSSL writes while it is given input: an alert, or the start of a flight. */
  private static final int INTERNAL_OUTPUT_BYTES = 64;

  /** Lies within BoringSSL's {@code SSL} and {@code BIO}, near the pointers to their state. */
  private static final int PREFETCH_OFFSET = 40;

  @SuppressWarnings("restricted") // The launcher enables native access.
  private static final MemorySegment NATIVE_MEMORY = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final ThreadLocal<StepContext> STEP_CONTEXT =
      ThreadLocal.withInitial(StepContext::new);

  /** The buffers of a handshake thread, and what the verification callback needs to know. */
  private static final class StepContext {
    final ByteBuffer input = ByteBuffer.allocateDirect(MAX_STEP_INPUT_BYTES);
    final ByteBuffer output = ByteBuffer.allocateDirect(MAX_PLAINTEXT_BYTES);
    @Nullable NativeSession session;
    Step step = new Step();
  }

  private final NativeContext context;
  private final boolean isServer;
  private final long ssl;
  private final long bio;
  private @Nullable VerifiedPeer peer;

  /** The most plaintext per record that the peer accepts, or 0 before the first handshake step. */
  private int maxRecordBytes;

  /** Takes over one reference to {@code context}. */
  NativeSession(NativeContext context, boolean isServer) throws IOException {
    this.context = context;
    this.isServer = isServer;
    try {
      this.ssl = context.createSsl(isServer);
    } catch (IOException e) {
      context.release();
      throw e;
    }
    this.bio = SSL.bioNewByteBuffer(ssl, INTERNAL_OUTPUT_BYTES);
  }

  @Override
  public Step advanceHandshake(byte[] records) {
    if (maxRecordBytes == 0) {
      ClientHello hello = isServer ? ClientHello.parse(records) : ClientHello.DEFAULT;
      maxRecordBytes = hello.maxRecordBytes();
      if (!hello.groupNames().equals(KeyExchangeGroups.ALL_NAMES)) {
        SSL.setCurvesList(ssl, hello.groupNames().toArray(String[]::new));
      }
      if (hello.isChromiumWebSocket()) {
        context.omitOptionalCertificateRequest(ssl);
      }
    }
    StepContext current = STEP_CONTEXT.get();
    Step step = new Step();
    current.session = this;
    current.step = step;
    ByteBuffer input = current.input.clear().put(records).flip();
    ByteArrayOutputStream output = new ByteArrayOutputStream(0);
    int status;
    do {
      attachBuffer(input, false);
      status = getStatus(SSL.doHandshake(ssl));
      updatePosition(input);
      // The internal output precedes whatever BoringSSL writes next.
      do {
        attachBuffer(current.output.clear(), true);
        SSL.bioFlushByteBuffer(bio);
        if (status == SSL.SSL_ERROR_WANT_WRITE) {
          status = getStatus(SSL.doHandshake(ssl));
        }
        updatePosition(current.output);
        byte[] bytes = new byte[current.output.position()];
        current.output.get(0, bytes);
        output.writeBytes(bytes);
      } while (status == SSL.SSL_ERROR_WANT_WRITE);
    } while (status == SSL.SSL_ERROR_WANT_READ && input.hasRemaining());
    current.session = null;
    step.output = output.toByteArray();
    if (status == SSL.SSL_ERROR_NONE) {
      step.unreadInput = Arrays.copyOfRange(records, input.position(), records.length);
      completeHandshake(step);
    } else if (status != SSL.SSL_ERROR_WANT_READ && step.failure == null) {
      step.failure = HandshakeFailure.fromLibraryError(SSL.getLastError());
    }
    SSL.clearError();
    return step;
  }

  /**
   * BoringSSL takes the certificate of a resumed session from the ticket and does not verify it.
   */
  private void completeHandshake(Step step) {
    step.isResumed = SSL.isSessionReused(ssl);
    byte[] certificate = step.isResumed ? SSL.getPeerCertificate(ssl) : null;
    try {
      if (certificate != null) {
        // On a server, getPeerCertChain omits the leaf and returns null for an empty result.
        List<X509Certificate> chain =
            decodeChain(requireNonNullElse(SSL.getPeerCertChain(ssl), new byte[0][]));
        chain.addFirst(Pem.decodeCertificate(certificate));
        peer = context.getVerifier().verifyResumedChain(chain);
      }
      step.isComplete = true;
    } catch (CertificateException e) {
      step.failure = classifyRefusal(e);
    }
  }

  /** Called by BoringSSL within {@link #advanceHandshake}. Returns an X.509 result code. */
  static int verifyPeerOfCurrentStep(byte[][] encodedChain) {
    StepContext current = STEP_CONTEXT.get();
    NativeSession session = requireNonNull(current.session);
    try {
      X509Certificate[] chain = decodeChain(encodedChain).toArray(X509Certificate[]::new);
      session.peer = session.context.getVerifier().verifyChain(chain, !session.isServer);
      session.limitSessionLifetime(session.peer);
      return CertificateVerifier.X509_V_OK;
    } catch (CertificateException | RuntimeException e) {
      HandshakeFailure failure = classifyRefusal(e);
      current.step.failure = failure;
      return switch (failure.reason()) {
        case EXPIRED -> CertificateVerifier.X509_V_ERR_CERT_HAS_EXPIRED;
        case WRONG_IDENTITY -> CertificateVerifier.X509_V_ERR_CERT_REJECTED;
        default -> CertificateVerifier.X509_V_ERR_UNABLE_TO_GET_ISSUER_CERT_LOCALLY;
      };
    }
  }

  private static List<X509Certificate> decodeChain(byte[][] encodedChain)
      throws CertificateException {
    List<X509Certificate> chain = new ArrayList<>();
    for (byte[] encoded : encodedChain) {
      chain.add(Pem.decodeCertificate(encoded));
    }
    return chain;
  }

  /**
   * Makes the session's tickets, also renewed ones, expire with the certificate. BoringSSL then
   * ignores them, and a full handshake lets the client present a new certificate.
   */
  private void limitSessionLifetime(VerifiedPeer verified) {
    long remainingSeconds = context.getVerifier().computeRemainingValidity(verified).toSeconds();
    if (remainingSeconds < TicketKeys.MAX_SESSION_LIFETIME.toSeconds()) {
      SSL.setTimeout(ssl, Math.min(remainingSeconds, TicketKeys.TICKET_LIFETIME.toSeconds()));
    }
  }

  private static HandshakeFailure classifyRefusal(Exception error) {
    return error instanceof PeerVerifier.RefusedException refusal
        ? refusal.getFailure()
        : HandshakeFailure.fromVerification(error);
  }

  @Override
  public @Nullable VerifiedPeer getPeer() {
    return peer;
  }

  @Override
  public int prefetchState() {
    return NATIVE_MEMORY.get(JAVA_BYTE, ssl + PREFETCH_OFFSET)
        + NATIVE_MEMORY.get(JAVA_BYTE, bio + PREFETCH_OFFSET);
  }

  @Override
  public InputState decryptRecords(ByteBuffer input, ByteBuffer plaintext) {
    attachBuffer(input, false);
    while (input.hasRemaining() && plaintext.remaining() >= MAX_PLAINTEXT_BYTES) {
      int length = SSL.readFromSSL(ssl, getAddress(plaintext), plaintext.remaining());
      updatePosition(input);
      if (length > 0) {
        plaintext.position(plaintext.position() + length);
        continue;
      }
      int status = SSL.getError(ssl, length);
      if (status != SSL.SSL_ERROR_WANT_READ) {
        SSL.clearError();
        return status == SSL.SSL_ERROR_ZERO_RETURN ? InputState.CLOSED_BY_PEER : InputState.CORRUPT;
      }
    }
    return InputState.OPEN;
  }

  @Override
  public boolean encryptRecords(ByteBuffer plaintext, ByteBuffer output) {
    attachBuffer(output, true);
    for (int offset = 0; offset < plaintext.remaining(); offset += maxRecordBytes) {
      int length = Math.min(maxRecordBytes, plaintext.remaining() - offset);
      if (SSL.writeToSSL(ssl, getAddress(plaintext) + offset, length) != length) {
        SSL.clearError();
        return false;
      }
    }
    updatePosition(output);
    return true;
  }

  @Override
  public void encryptClosure(ByteBuffer output) {
    attachBuffer(output, true);
    SSL.shutdownSSL(ssl);
    SSL.clearError();
    updatePosition(output);
  }

  @Override
  public void free() {
    SSL.freeSSL(ssl);
    context.release();
  }

  private int getStatus(int handshakeResult) {
    return handshakeResult == 1 ? SSL.SSL_ERROR_NONE : SSL.getError(ssl, handshakeResult);
  }

  private void attachBuffer(ByteBuffer buffer, boolean isOutput) {
    SSL.bioSetByteBuffer(bio, getAddress(buffer), buffer.remaining(), isOutput);
  }

  /** Advances the attached {@code buffer} past the bytes that BoringSSL has read or written. */
  private void updatePosition(ByteBuffer buffer) {
    buffer.position(buffer.limit() - SSL.bioLengthByteBuffer(bio));
  }

  private static long getAddress(ByteBuffer buffer) {
    return Buffer.memoryAddress(buffer) + buffer.position();
  }
}
