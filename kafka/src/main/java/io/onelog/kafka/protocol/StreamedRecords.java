package io.onelog.kafka.protocol;

import io.onelog.core.net.Connection;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Record batches of a response that are copied from their source straight to the connection. */
public interface StreamedRecords extends BaseRecords {
  /** Lends exactly {@link #sizeInBytes} bytes to {@code output}. */
  void writeTo(Consumer<ByteBuffer> output);

  /** As {@link #writeTo}, and may hand its buffers over. */
  default void transferTo(Connection connection) {
    writeTo(connection::write);
  }

  @Override
  default RecordsSend<? extends BaseRecords> toSend() {
    throw new UnsupportedOperationException("streamed records are written by writeTo");
  }
}
