package io.onelog.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.onelog.kafka.compression.KafkaDecompressor;
import io.onelog.stream.record.RecordReader;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class RecordScanTest {
  /** Produce refuses such a record, but version 0.1.0 stored it. */
  @Test
  void shouldTruncateRecordWithTooManyHeaders() {
    Header[] headers = new Header[2000];
    Arrays.fill(headers, new RecordHeader("h", new byte[0]));
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.gzip().build(), new SimpleRecord(1, new byte[1], new byte[1], headers));
    RecordReader reader = new RecordReader(new KafkaDecompressor()).wrap(batch.buffer());
    assertThat(reader.next()).isTrue();

    QueryResult.StoredRecord record = RecordScan.copyRecord(reader, 0, null);

    assertThat(record.headers()).hasSize(1024);
    assertThat(record.isTruncated()).isTrue();
  }
}
