package io.onelog.transport.tls;

import io.onelog.core.loop.EventLoop;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The direct buffers that all TLS connections of a loop share. Consecutive writes of one connection
 * become one record, which is encrypted when another connection writes or the cycle ends.
 */
final class RecordBuffers {
  private static final int OUTPUT_BYTES = 4 * TlsSession.MAX_PLAINTEXT_BYTES;

  /** One read of a socket, and the end of a record that the previous read began. */
  private static final int INPUT_BYTES = (256 << 10) + 2 * TlsSession.MAX_PLAINTEXT_BYTES;

  final ByteBuffer inputPlaintext = ByteBuffer.allocateDirect(INPUT_BYTES);

  /** For input that is not in a direct buffer. */
  final ByteBuffer inputRecords = ByteBuffer.allocateDirect(TlsSession.MAX_PLAINTEXT_BYTES);

  /**
   * With a CBC suite, the smallest records that a peer can ask for exceed twice their plaintext.
   */
  final ByteBuffer outputRecords = ByteBuffer.allocateDirect(3 * OUTPUT_BYTES);

  private final ByteBuffer outputPlaintext = ByteBuffer.allocateDirect(OUTPUT_BYTES);
  private final EventLoop loop;
  private final Runnable cycleEnd = this::endCycle;
  private @Nullable TlsConnection writer;
  private boolean isCycleEndScheduled;

  RecordBuffers(EventLoop loop) {
    this.loop = loop;
  }

  /** Copies the remaining bytes of {@code data}, without changing its position. */
  void stageOutput(TlsConnection connection, ByteBuffer data) {
    if (!isCycleEndScheduled) {
      isCycleEndScheduled = true;
      loop.execute(cycleEnd);
    }
    int index = data.position();
    while (index < data.limit()) {
      if (!connection.equals(writer) || !outputPlaintext.hasRemaining()) {
        flushOutput();
        writer = connection;
      }
      int start = outputPlaintext.position();
      int length = Math.min(data.limit() - index, outputPlaintext.remaining());
      outputPlaintext.put(start, data, index, length).position(start + length);
      index += length;
    }
  }

  int getStagedBytes(TlsConnection connection) {
    return connection.equals(writer) ? outputPlaintext.position() : 0;
  }

  void flushOutput() {
    if (writer != null) {
      writer.sendPlaintext(outputPlaintext.flip());
      outputPlaintext.clear();
      writer = null;
    }
  }

  private void endCycle() {
    isCycleEndScheduled = false;
    flushOutput();
  }
}
