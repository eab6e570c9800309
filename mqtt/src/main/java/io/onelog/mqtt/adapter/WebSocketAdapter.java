package io.onelog.mqtt.adapter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.micrometer.core.instrument.Counter;
import io.onelog.core.Environment;
import io.onelog.core.codec.DecodeException;
import io.onelog.core.loop.EventLoop;
import io.onelog.core.net.Connection;
import io.onelog.core.net.ConnectionHandler;
import io.onelog.core.net.RateLimiter;
import io.onelog.core.net.ReceiveBuffer;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the byte stream in WebSocket frames if the connection starts with an HTTP request, and
 * otherwise passes it through. Payload is handed on as it arrives, so a frame's length costs no
 * memory.
 *
 * <pre>
 * | FIN, 3 zero bits, opcode | MASK, length (7 bits) | 0, 2 or 8 more length bytes | mask (4) | payload |
 * </pre>
 */
public final class WebSocketAdapter extends ConnectionAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(WebSocketAdapter.class);

  private static final int FINAL_FLAG = 0x80;
  private static final int MASK_FLAG = 0x80;
  private static final int CONTINUATION = 0;
  private static final int BINARY = 2;
  private static final int CLOSE = 8;
  private static final int PING = 9;
  private static final int PONG = 10;
  private static final int MAX_SHORT_LENGTH = 125;
  private static final int LENGTH_IN_2_BYTES = 126;
  private static final int LENGTH_IN_8_BYTES = 127;
  private static final int NORMAL_CLOSURE = 1000;
  private static final int PROTOCOL_ERROR = 1002;
  private static final int MAX_HEADER_BYTES = 10;
  private static final int CHUNK_BYTES = 16 << 10;

  /** A client that does not read gets no pong beyond this many unsent bytes. */
  private static final int MAX_QUEUED_BYTES_FOR_PONG = 16 << 10;

  private enum State {
    DETECTING,
    PASSING_THROUGH,
    HANDSHAKING,
    OPEN,
    CLOSED
  }

  /** What the adapters of one loop share. */
  private record Shared(
      EventLoop loop,
      RateLimiter.Shared rateLimiting,
      Counter refusals,
      ByteBuffer header,
      ByteBuffer chunk) {}

  private final Shared shared;
  private final ReceiveBuffer unconsumed = new ReceiveBuffer();
  private State state = State.DETECTING;
  private boolean isReading = true;
  private boolean isInsideMessage;
  private long remainingPayloadBytes;

  /** Limits the frames that the handler never sees. Null until the first of them. */
  private @Nullable RateLimiter rateLimiter;

  /** Rotated so that its first byte applies to the next byte of payload. */
  private int mask;

  private WebSocketAdapter(Connection socket, Shared shared) {
    super(socket);
    this.shared = shared;
  }

  /** Returns an acceptor that puts an adapter between each socket and {@code acceptor}. */
  public static Function<Connection, ConnectionHandler> wrapAcceptor(
      Environment environment,
      RateLimiter.Shared rateLimiting,
      Function<Connection, ConnectionHandler> acceptor) {
    Shared shared =
        new Shared(
            environment.loop(),
            rateLimiting,
            environment.metrics().counter("onelog.mqtt.transport.invalid", "protocol", "websocket"),
            ByteBuffer.allocate(MAX_HEADER_BYTES),
            ByteBuffer.allocate(CHUNK_BYTES));
    return socket -> new WebSocketAdapter(socket, shared).attach(acceptor);
  }

  @Override
  public void onData(ByteBuffer data) {
    if (state == State.DETECTING && data.hasRemaining()) {
      // The first byte of CONNECT is 0x10.
      state = data.get(data.position()) == 'G' ? State.HANDSHAKING : State.PASSING_THROUGH;
    }
    if (state == State.PASSING_THROUGH) {
      getHandler().onData(data);
      return;
    }
    try {
      receiveFrames(data);
    } catch (DecodeException e) {
      refuse(e);
    }
    if (state == State.CLOSED) {
      data.position(data.limit());
    } else {
      onLayerInputConsumed();
    }
  }

  @Override
  public void write(ByteBuffer data) {
    if (state == State.PASSING_THROUGH) {
      socket.write(data);
    } else if (state == State.OPEN && data.hasRemaining()) {
      writeFrame(BINARY, data);
    }
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (enabled && !isReading && state == State.OPEN) {
      shared
          .loop()
          .execute(
              () -> {
                if (isReading && state == State.OPEN) {
                  unconsumed.redeliver(getHandler());
                }
              });
    }
    isReading = enabled;
    socket.setReadEnabled(enabled && !checkThrottled());
  }

  @Override
  public void close() {
    closeWithStatus(NORMAL_CLOSURE);
  }

  @Override
  public void abort() {
    markClosed();
    socket.abort();
  }

  @Override
  public void onClosed() {
    markClosed();
    super.onClosed();
  }

  private void receiveFrames(ByteBuffer data) {
    String response = state == State.HANDSHAKING ? WebSocketHandshake.answerRequest(data) : null;
    if (response != null) {
      socket.write(ISO_8859_1.encode(response));
      state = State.OPEN;
    }
    while (state == State.OPEN && isReading && data.hasRemaining()) {
      if (checkThrottled()) {
        socket.setReadEnabled(false);
        return;
      } else if (remainingPayloadBytes > 0) {
        int length = (int) Math.min(remainingPayloadBytes, Math.min(data.remaining(), CHUNK_BYTES));
        remainingPayloadBytes -= length;
        unconsumed.deliver(unmaskPayload(data, length), getHandler());
      } else if (!tryStartFrame(data)) {
        return;
      }
    }
  }

  /** Consumes the header of a data frame or all of a control frame, unless that is incomplete. */
  private boolean tryStartFrame(ByteBuffer data) {
    if (data.remaining() < 2) {
      return false;
    }
    int start = data.position();
    int opcode = data.get(start) & ~FINAL_FLAG & 0xFF;
    boolean isFinal = (data.get(start) & FINAL_FLAG) != 0;
    int shortLength = data.get(start + 1) & ~MASK_FLAG & 0xFF;
    boolean isControl = opcode == CLOSE || opcode == PING || opcode == PONG;
    boolean isValid =
        isControl
            ? isFinal && shortLength <= MAX_SHORT_LENGTH
            : opcode == (isInsideMessage ? CONTINUATION : BINARY);
    if (!isValid || (data.get(start + 1) & MASK_FLAG) == 0) {
      throw new DecodeException(
          "WebSocket frame with header=0x%04x is not a masked binary or control frame"
              .formatted(data.getShort(start)));
    }
    int lengthBytes =
        switch (shortLength) {
          case LENGTH_IN_2_BYTES -> Short.BYTES;
          case LENGTH_IN_8_BYTES -> Long.BYTES;
          default -> 0;
        };
    if (data.remaining() < 2 + lengthBytes + Integer.BYTES + (isControl ? shortLength : 0)) {
      return false;
    }
    data.position(start + 2);
    long length =
        lengthBytes == 0
            ? shortLength
            : lengthBytes == Short.BYTES ? data.getChar() : data.getLong();
    if (length < 0) {
      throw new DecodeException("WebSocket frame has negative length=" + length);
    }
    mask = data.getInt();
    if (isControl || length == 0) {
      countControlFrame(shortLength);
    }
    if (isControl) {
      handleControlFrame(opcode, unmaskPayload(data, shortLength));
    } else {
      isInsideMessage = !isFinal;
      remainingPayloadBytes = length;
    }
    return true;
  }

  private void countControlFrame(int sizeBytes) {
    if (rateLimiter == null) {
      rateLimiter =
          new RateLimiter(
              shared.rateLimiting(),
              shared.loop().getMonotonicNanos(),
              () -> setReadEnabled(isReading));
    }
    rateLimiter.countPacket(false, sizeBytes);
  }

  private boolean checkThrottled() {
    return rateLimiter != null && rateLimiter.checkThrottled();
  }

  private void handleControlFrame(int opcode, ByteBuffer payload) {
    if (opcode == CLOSE) {
      close();
    } else if (opcode == PING && socket.getQueuedBytes() < MAX_QUEUED_BYTES_FOR_PONG) {
      writeFrame(PONG, payload);
    }
  }

  private ByteBuffer unmaskPayload(ByteBuffer data, int length) {
    ByteBuffer chunk = shared.chunk().clear().limit(length);
    while (chunk.remaining() >= Integer.BYTES) {
      chunk.putInt(data.getInt() ^ mask);
    }
    while (chunk.hasRemaining()) {
      mask = Integer.rotateLeft(mask, Byte.SIZE);
      chunk.put((byte) (data.get() ^ mask));
    }
    return chunk.flip();
  }

  private void writeFrame(int opcode, ByteBuffer payload) {
    ByteBuffer header = shared.header().clear().put((byte) (FINAL_FLAG | opcode));
    int length = payload.remaining();
    if (length <= MAX_SHORT_LENGTH) {
      header.put((byte) length);
    } else if (length <= Character.MAX_VALUE) {
      header.put((byte) LENGTH_IN_2_BYTES).putChar((char) length);
    } else {
      header.put((byte) LENGTH_IN_8_BYTES).putLong(length);
    }
    socket.write(header.flip());
    socket.write(payload);
  }

  private void refuse(DecodeException violation) {
    LOG.debug("Closing {}: {}", socket.getRemoteAddress(), violation.getMessage());
    shared.refusals().increment();
    if (state == State.HANDSHAKING) {
      socket.write(ISO_8859_1.encode(WebSocketHandshake.REFUSAL));
    }
    closeWithStatus(PROTOCOL_ERROR);
  }

  private void closeWithStatus(int status) {
    if (state == State.OPEN) {
      writeFrame(CLOSE, ByteBuffer.allocate(Short.BYTES).putShort(0, (short) status));
    }
    markClosed();
    socket.close();
  }

  private void markClosed() {
    state = State.CLOSED;
    unconsumed.close();
  }
}
