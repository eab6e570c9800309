package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The JDK's state for one connection. It holds a buffer only for an incomplete record. */
final class JdkSession implements TlsSession {
  private static final int MAX_RECORD_BYTES =
      TlsHandshake.HEADER_BYTES + MAX_PLAINTEXT_BYTES + 2048;

  /**
   * Each key update gets an answer, which a peer that does not read would accumulate. The JDK sends
   * one for every record that it reads under an exhausted key, so each sent record allows one more.
   */
  private static final int INITIAL_KEY_UPDATE_CREDIT = 64;

  private static final int MAX_KEY_UPDATE_CREDIT = 1 << 14;

  private static final ThreadLocal<@Nullable JdkSession> STEP_SESSION = new ThreadLocal<>();
  private static final ThreadLocal<ByteBuffer> STEP_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(2 * MAX_RECORD_BYTES));

  private final SSLEngine engine;
  private final PeerVerifier verifier;
  private @Nullable VerifiedPeer peer;

  /** Has room for the header of an incomplete record and, once that is read, for all of it. */
  private @Nullable ByteBuffer partialRecord;

  /** The most plaintext per record that the peer accepts, or 0 before the first handshake step. */
  private int maxRecordBytes;

  private int keyUpdateCredit = INITIAL_KEY_UPDATE_CREDIT;

  JdkSession(SSLEngine engine, PeerVerifier verifier) {
    this.engine = engine;
    this.verifier = verifier;
  }

  @Override
  public Step advanceHandshake(byte[] records) {
    Step step = new Step();
    ByteBuffer input = ByteBuffer.wrap(records);
    ByteArrayOutputStream output = new ByteArrayOutputStream(0);
    STEP_SESSION.set(this);
    try {
      if (maxRecordBytes == 0) {
        beginHandshake(records);
      }
      exchangeMessages(input, output);
      if (engine.getHandshakeStatus() == HandshakeStatus.NOT_HANDSHAKING) {
        step.unreadInput = Arrays.copyOfRange(records, input.position(), records.length);
        step.isComplete = true;
      }
    } catch (SSLException e) {
      step.failure = HandshakeFailure.fromJdkError(e);
      ByteBuffer alert = STEP_BUFFER.get().clear();
      encryptClosure(alert);
      output.write(alert.array(), 0, alert.position());
    } finally {
      STEP_SESSION.remove();
    }
    step.output = output.toByteArray();
    return step;
  }

  private void beginHandshake(byte[] records) throws SSLException {
    ClientHello hello =
        engine.getUseClientMode() ? ClientHello.DEFAULT : ClientHello.parse(records);
    maxRecordBytes = hello.maxRecordBytes();
    if (hello.isChromiumWebSocket() && engine.getWantClientAuth()) {
      engine.setWantClientAuth(false);
    }
    engine.beginHandshake();
  }

  /** Runs until the handshake is complete or needs more than {@code input}. */
  private void exchangeMessages(ByteBuffer input, ByteArrayOutputStream output)
      throws SSLException {
    while (true) {
      HandshakeStatus status = engine.getHandshakeStatus();
      ByteBuffer buffer = STEP_BUFFER.get().clear();
      if (status == HandshakeStatus.NEED_TASK) {
        requireNonNull(engine.getDelegatedTask()).run();
      } else if (status == HandshakeStatus.NEED_WRAP) {
        requireSuccess(engine.wrap(ByteBuffer.allocate(0), buffer));
        output.write(buffer.array(), 0, buffer.position());
      } else if (status == HandshakeStatus.NEED_UNWRAP && input.hasRemaining()) {
        requireSuccess(engine.unwrap(input, buffer));
      } else {
        return;
      }
    }
  }

  private static void requireSuccess(SSLEngineResult result) throws SSLException {
    if (result.getStatus() != Status.OK) {
      throw new SSLException("the engine has returned status=" + result.getStatus());
    }
  }

  /** Called by the engine within {@link #advanceHandshake}. */
  static void verifyPeerOfCurrentStep(X509Certificate[] chain)
      throws PeerVerifier.RefusedException {
    JdkSession session = requireNonNull(STEP_SESSION.get());
    session.peer = session.verifier.verifyChain(chain, session.engine.getUseClientMode());
  }

  @Override
  public @Nullable VerifiedPeer getPeer() {
    return peer;
  }

  @Override
  public int prefetchState() {
    return maxRecordBytes;
  }

  @Override
  public InputState decryptRecords(ByteBuffer input, ByteBuffer plaintext) {
    try {
      while (input.hasRemaining() && plaintext.remaining() >= MAX_RECORD_BYTES) {
        ByteBuffer record = readRecord(input);
        if (record == null) {
          continue;
        }
        SSLEngineResult result = engine.unwrap(record, plaintext);
        if (result.getStatus() == Status.CLOSED) {
          return InputState.CLOSED_BY_PEER;
        }
        if (result.bytesProduced() == 0
            && result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {
          keyUpdateCredit--;
        }
        // A task is that of a renegotiation, which could change the peer's identity.
        if (record.hasRemaining()
            || result.getHandshakeStatus() == HandshakeStatus.NEED_TASK
            || keyUpdateCredit < 0) {
          return InputState.CORRUPT;
        }
      }
      return InputState.OPEN;
    } catch (SSLException _) {
      return InputState.CORRUPT;
    }
  }

  /** Consumes some of {@code input}, and returns a whole record if that completes one. */
  private @Nullable ByteBuffer readRecord(ByteBuffer input) throws SSLException {
    if (partialRecord == null) {
      int length = measureRecord(input);
      if (length <= input.remaining()) {
        input.position(input.position() + length);
        return input.slice(input.position() - length, length);
      }
      partialRecord = ByteBuffer.allocate(length);
    }
    int copiedBytes = Math.min(input.remaining(), partialRecord.remaining());
    partialRecord.put(input.slice(input.position(), copiedBytes));
    input.position(input.position() + copiedBytes);
    if (partialRecord.hasRemaining()) {
      return null;
    }
    ByteBuffer record = partialRecord.flip();
    int length = measureRecord(record);
    partialRecord = length > record.remaining() ? ByteBuffer.allocate(length).put(record) : null;
    return partialRecord == null ? record : null;
  }

  /** Returns the length of the next record, or that of a header if {@code input} has less. */
  private static int measureRecord(ByteBuffer input) throws SSLException {
    int headerBytes = TlsHandshake.HEADER_BYTES;
    int length =
        input.remaining() < headerBytes
            ? headerBytes
            : headerBytes + input.getChar(input.position() + headerBytes - Character.BYTES);
    if (length > MAX_RECORD_BYTES) {
      throw new SSLException("record length=" + length + " exceeds " + MAX_RECORD_BYTES);
    }
    return length;
  }

  @Override
  public boolean encryptRecords(ByteBuffer plaintext, ByteBuffer output) {
    try {
      for (int index = plaintext.position(); index < plaintext.limit(); ) {
        int length = Math.min(maxRecordBytes, plaintext.limit() - index);
        SSLEngineResult result = engine.wrap(plaintext.slice(index, length), output);
        if (result.getStatus() != Status.OK || result.bytesProduced() == 0) {
          return false;
        }
        index += result.bytesConsumed();
        keyUpdateCredit = Math.min(keyUpdateCredit + 1, MAX_KEY_UPDATE_CREDIT);
      }
      return true;
    } catch (SSLException _) {
      return false;
    }
  }

  @Override
  public boolean encryptPendingOutput(ByteBuffer output) {
    try {
      return engine.getHandshakeStatus() == HandshakeStatus.NEED_WRAP
          && engine.wrap(ByteBuffer.allocate(0), output).bytesProduced() > 0;
    } catch (SSLException _) {
      // The next read or write reports the failure.
      return false;
    }
  }

  /** After a failure, this writes the fatal alert instead. */
  @Override
  public void encryptClosure(ByteBuffer output) {
    engine.closeOutbound();
    try {
      int producedBytes;
      do {
        producedBytes = engine.wrap(ByteBuffer.allocate(0), output).bytesProduced();
      } while (producedBytes > 0 && !engine.isOutboundDone());
    } catch (SSLException _) {
      // The connection closes without an alert.
    }
  }

  @Override
  public void free() {}
}
