package io.onelog.transport.tls;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A TLS library's state for one connection. One thread uses it at a time. */
sealed interface TlsSession permits NativeSession, JdkSession {
  int MAX_PLAINTEXT_BYTES = 16 << 10;
  int MAX_STEP_INPUT_BYTES = 64 << 10;

  /** The state of the input after {@link #decryptRecords}. */
  enum InputState {
    OPEN,
    CLOSED_BY_PEER,
    CORRUPT
  }

  /** The result of {@link #advanceHandshake}. */
  final class Step {
    byte[] output = new byte[0];

    /** The records that follow the handshake. */
    byte[] unreadInput = new byte[0];

    boolean isComplete;
    boolean isResumed;
    @Nullable HandshakeFailure failure;
  }

  /** Processes {@code records} as far as the handshake goes. This does the public-key work. */
  Step advanceHandshake(byte[] records);

  /** Returns the identity in the peer's certificate, which a complete handshake proves. */
  @Nullable VerifiedPeer getPeer();

  /** Loads the cache lines with which a record's processing begins. The values do not matter. */
  int prefetchState();

  /** Consumes {@code input} until it is empty or {@code plaintext} has no room for a record. */
  InputState decryptRecords(ByteBuffer input, ByteBuffer plaintext);

  /**
   * Encrypts all of {@code plaintext}, and returns false if the session has failed. {@code output}
   * needs room for the records and for a session ticket, which precedes the first of them.
   */
  boolean encryptRecords(ByteBuffer plaintext, ByteBuffer output);

  /** Writes some of the answers to key updates that wait, and returns whether there were any. */
  default boolean encryptPendingOutput(ByteBuffer output) {
    return false;
  }

  /** Writes the {@code close_notify} alert. */
  void encryptClosure(ByteBuffer output);

  /** Frees the native memory. No method may be called afterward. */
  void free();
}
