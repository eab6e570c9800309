package io.onelog.kafka.protocol;

import io.onelog.core.net.Connection;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** Record batches of a response that are copied from their source straight to the connection. */
public interface StreamedRecords extends BaseRecords {
  /** Writes exactly {@link #sizeInBytes} bytes. */
  void writeTo(Connection connection);

  @Override
  default RecordsSend<? extends BaseRecords> toSend() {
    throw new UnsupportedOperationException("streamed records are written by writeTo");
  }
}
