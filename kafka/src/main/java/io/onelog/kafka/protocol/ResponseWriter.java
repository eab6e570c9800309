package io.onelog.kafka.protocol;

import io.onelog.core.net.Connection;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Encodes one response frame onto a connection, without an intermediate copy of its records. */
final class ResponseWriter extends ByteBufferAccessor {
  private final Connection connection;
  private final ByteBuffer envelope;

  private ResponseWriter(Connection connection, ByteBuffer envelope) {
    super(envelope);
    this.connection = connection;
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
    ResponseWriter writer = new ResponseWriter(connection, envelope);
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

  @Override
  public void writeRecords(BaseRecords records) {
    if (records.sizeInBytes() > 0) {
      flushEnvelope();
      ((StreamedRecords) records).writeTo(connection);
    }
  }

  private void flushEnvelope() {
    connection.write(envelope.flip());
    envelope.clear();
  }
}
