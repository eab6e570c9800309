package io.onelog.bench.control;

import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.onelog.bench.metrics.RunClock;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;

/**
 * A blocking connection between the coordinator and a worker.
 *
 * <pre>
 * message:      | length: int32, positive | JSON |
 * clock probe:  | 0: int32 |, answered by | System.nanoTime(): int64 |
 * </pre>
 */
final class ControlChannel implements Closeable {
  private static final int MAX_MESSAGE_BYTES = 1 << 30;
  private static final int CLOCK_PROBE = 0;
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().enable(MapperFeature.REQUIRE_SETTERS_FOR_GETTERS).build();

  private final Socket socket;
  private final DataInputStream input;
  private final DataOutputStream output;

  ControlChannel(Socket socket) throws IOException {
    this.socket = socket;
    socket.setTcpNoDelay(true);
    this.input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    this.output = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
  }

  String getPeerName() {
    return socket.getInetAddress().getHostAddress() + ":" + socket.getPort();
  }

  void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
  }

  void send(Record message) throws IOException {
    byte[] bytes = MAPPER.writeValueAsBytes(message);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.flush();
  }

  /** Returns the next message, and answers the clock probes that precede it. */
  <T extends Record> T receive(Class<T> type) throws IOException {
    int length = input.readInt();
    while (length == CLOCK_PROBE) {
      output.writeLong(System.nanoTime());
      output.flush();
      length = input.readInt();
    }
    if (length < 0 || length > MAX_MESSAGE_BYTES) {
      throw new IOException("message length=" + length + " is outside 1.." + MAX_MESSAGE_BYTES);
    }
    // readNBytes allocates as the bytes arrive, not in proportion to the claimed length.
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException("received " + bytes.length + " of " + length + " bytes");
    }
    return MAPPER.readValue(bytes, type);
  }

  /** Corrects {@code clock} by one round trip to a peer that is blocked in {@link #receive}. */
  void probeClock(RunClock clock) throws IOException {
    long sentNanos = System.nanoTime();
    output.writeInt(CLOCK_PROBE);
    output.flush();
    long remoteNanos = input.readLong();
    clock.applyProbe(sentNanos, remoteNanos, System.nanoTime());
  }

  /** Blocks until the peer closes the connection. */
  void awaitClosure() throws IOException {
    if (input.read() >= 0) {
      throw new IOException("peer sent data after its last message");
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
