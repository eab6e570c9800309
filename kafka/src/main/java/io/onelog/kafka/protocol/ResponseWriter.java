package io.onelog.kafka.protocol;

import io.onelog.core.net.Connection;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Encodes one response frame onto a connection, without an intermediate copy of its records. */
public final class ResponseWriter extends ByteBufferAccessor {
  private final Consumer<ByteBuffer> output;
  private final Consumer<StreamedRecords> recordsOutput;
  private final ByteBuffer envelope;

  private ResponseWriter(
      Consumer<ByteBuffer> output, Consumer<StreamedRecords> recordsOutput, ByteBuffer envelope) {
    super(envelope);
    this.output = output;
    this.recordsOutput = recordsOutput;
    this.envelope = envelope;
  }

  /**
   * Writes the frame's size, the response header and {@code body}, and returns the size without the
   * records.
   *
   * @param sentZeroBytes the leading bytes of the size that have already been sent as zeros
   */
  static int writeResponse(
      Connection connection, int correlationId, ApiMessage body, short version, int sentZeroBytes) {
    short headerVersion = ApiKeys.forId(body.apiKey()).responseHeaderVersion(version);
    ResponseHeaderData header = new ResponseHeaderData().setCorrelationId(correlationId);
    ObjectSerializationCache cache = new ObjectSerializationCache();
    MessageSizeAccumulator size = new MessageSizeAccumulator();
    header.addSize(size, cache, headerVersion);
    body.addSize(size, cache, version);

    ByteBuffer envelope = ByteBuffer.allocate(Integer.BYTES + size.sizeExcludingZeroCopy());
    ResponseWriter writer =
        new ResponseWriter(connection::write, records -> records.transferTo(connection), envelope);
    if (Integer.numberOfLeadingZeros(size.totalSize()) < sentZeroBytes * Byte.SIZE) {
      throw new IllegalArgumentException(
          "size=" + size.totalSize() + " is too large for sentZeroBytes=" + sentZeroBytes);
    }
    writer.writeInt(size.totalSize() << (sentZeroBytes * Byte.SIZE));
    envelope.position(Integer.BYTES - sentZeroBytes);
    header.write(writer, cache, headerVersion);
    body.write(writer, cache, version);
    writer.flushEnvelope();
    return envelope.capacity();
  }

  /** Encodes {@code body} without a size or a header. */
  public static ByteBuffer encodeBody(ApiMessage body, short version) {
    ObjectSerializationCache cache = new ObjectSerializationCache();
    MessageSizeAccumulator size = new MessageSizeAccumulator();
    body.addSize(size, cache, version);
    ByteBuffer bytes = ByteBuffer.allocate(size.totalSize());
    ResponseWriter writer =
        new ResponseWriter(
            bytes::put,
            records -> records.writeTo(bytes::put),
            ByteBuffer.allocate(size.sizeExcludingZeroCopy()));
    body.write(writer, cache, version);
    writer.flushEnvelope();
    return bytes.flip();
  }

  @Override
  public void writeRecords(BaseRecords records) {
    if (records.sizeInBytes() > 0) {
      flushEnvelope();
      if (records instanceof MemoryRecords forwarded) {
        output.accept(forwarded.buffer());
      } else {
        recordsOutput.accept((StreamedRecords) records);
      }
    }
  }

  private void flushEnvelope() {
    output.accept(envelope.flip());
    envelope.clear();
  }
}
