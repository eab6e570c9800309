package io.onelog.transport.tls;

import static java.util.Objects.requireNonNull;

import io.onelog.core.HostPort;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection's handshake. The loop collects whole records, and a thread of the endpoint
 * processes them as one step. The session belongs to that thread while a step is in progress.
 *
 * <pre>
 * record: uint8 content type, uint16 version, uint16 length, contents
 * </pre>
 */
final class TlsHandshake {
  static final int HEADER_BYTES = 5;

  private static final int LENGTH_OFFSET = 3;
  private static final int MIN_CONTENT_TYPE = 20;
  private static final int MAX_CONTENT_TYPE = 23;
  private static final int MAX_CONTENT_BYTES = TlsSession.MAX_PLAINTEXT_BYTES + 2048;

  private final EventLoop loop;
  private final TlsEndpoint endpoint;
  private final Connection socket;
  private final boolean isServer;
  private final BiConsumer<TlsSession, ByteBuffer> onComplete;
  private long handshakeNumber;
  private @Nullable HostPort peerAddress;
  private @Nullable TlsSession session;
  private boolean isStepInProgress;
  private boolean isReadPaused;
  private volatile boolean isEnded;

  /** {@code onComplete} takes over the session, and gets the records that follow the handshake. */
  TlsHandshake(
      EventLoop loop,
      TlsEndpoint endpoint,
      Connection socket,
      boolean isServer,
      BiConsumer<TlsSession, ByteBuffer> onComplete) {
    this.loop = loop;
    this.endpoint = endpoint;
    this.socket = socket;
    this.isServer = isServer;
    this.onComplete = onComplete;
    if (!isServer) {
      startStep(new byte[0]);
    }
  }

  /** Consumes whole records, unless a step is in progress. */
  void receiveBytes(ByteBuffer data) {
    if (isStepInProgress) {
      pauseReading();
      return;
    }
    int length = measureRecords(data);
    if (length < 0) {
      data.position(data.limit());
      failHandshake(
          new HandshakeFailure(HandshakeFailure.Reason.PLAINTEXT, "the bytes are no TLS record"));
    } else if (length > 0) {
      byte[] records = new byte[length];
      data.get(records);
      startStep(records);
      if (data.hasRemaining()) {
        receiveBytes(data);
      }
    }
  }

  private void pauseReading() {
    isReadPaused = true;
    socket.setReadEnabled(false);
  }

  /** Returns the length of the whole records that fit into a step, or -1 for invalid bytes. */
  private static int measureRecords(ByteBuffer data) {
    int length = 0;
    while (length < data.remaining()) {
      int start = data.position() + length;
      if (data.get(start) < MIN_CONTENT_TYPE || data.get(start) > MAX_CONTENT_TYPE) {
        return -1;
      } else if (data.limit() - start < HEADER_BYTES) {
        break;
      }
      int contentBytes = data.getChar(start + LENGTH_OFFSET);
      int end = length + HEADER_BYTES + contentBytes;
      if (contentBytes > MAX_CONTENT_BYTES) {
        return -1;
      } else if (end > Math.min(data.remaining(), TlsSession.MAX_STEP_INPUT_BYTES)) {
        break;
      }
      length = end;
    }
    return length;
  }

  private void startStep(byte[] records) {
    if (handshakeNumber == 0) {
      handshakeNumber = endpoint.allocateHandshakeNumber();
      // A peer that refuses the handshake may have closed the socket when its alert is decoded.
      peerAddress = socket.getRemoteAddress();
    }
    isStepInProgress = true;
    socket.setAwaitingServer(true);
    // A client that has gone costs no key exchange. Later steps run, because they may be alerts.
    boolean isFirstStep = session == null;
    if (isServer && !isFirstStep) {
      // The records may include application data, which reading the client's close would discard.
      pauseReading();
    }
    endpoint.executeStep(
        handshakeNumber,
        () -> {
          TlsSession.Step step = isFirstStep && isEnded ? new TlsSession.Step() : runStep(records);
          loop.execute(() -> endStep(step));
        });
  }

  private TlsSession.Step runStep(byte[] records) {
    try {
      if (session == null) {
        session = endpoint.acquireContext().createSession(isServer);
      }
      return session.advanceHandshake(records);
    } catch (IOException | RuntimeException e) {
      TlsSession.Step step = new TlsSession.Step();
      step.failure = new HandshakeFailure(HandshakeFailure.Reason.PROTOCOL, e.toString());
      return step;
    }
  }

  private void endStep(TlsSession.Step step) {
    isStepInProgress = false;
    socket.setAwaitingServer(false);
    socket.write(ByteBuffer.wrap(step.output));
    if (step.failure != null) {
      failHandshake(step.failure);
    } else if (isEnded) {
      cancel();
    } else {
      if (isReadPaused) {
        isReadPaused = false;
        socket.setReadEnabled(true);
      }
      if (step.isComplete) {
        endpoint.getHandshakeMetrics().recordSuccess(step.isResumed);
        onComplete.accept(requireNonNull(session), ByteBuffer.wrap(step.unreadInput));
      }
    }
  }

  private void failHandshake(HandshakeFailure failure) {
    endpoint
        .getHandshakeMetrics()
        .recordFailure(peerAddress == null ? socket.getRemoteAddress() : peerAddress, failure);
    cancel();
    socket.close();
  }

  /** Frees the session, at once or when its step has ended. May be called repeatedly. */
  void cancel() {
    isEnded = true;
    if (!isStepInProgress && session != null) {
      session.free();
      session = null;
    }
  }
}
