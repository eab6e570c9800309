package io.onelog.server.api;

import io.onelog.server.admin.QueryResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A committed record.
 *
 * @param topic null if the stream has no MQTT topics
 * @param isTruncated whether parts of a very large record are left out
 */
public record RecordView(
    int shard,
    long offset,
    long timestampMs,
    @Nullable String topic,
    @Nullable Bytes key,
    @Nullable Bytes value,
    List<Header> headers,
    boolean isTruncated) {
  /** A header, in the record's order. */
  public record Header(String name, @Nullable Bytes value) {}

  static RecordView describeRecord(QueryResult.StoredRecord stored) {
    return new RecordView(
        stored.shardIndex(),
        stored.offset(),
        stored.timestampMs(),
        stored.topic(),
        encodeField(stored.key()),
        encodeField(stored.value()),
        stored.headers().stream()
            .map(header -> new Header(header.name(), encodeField(header.value())))
            .toList(),
        stored.isTruncated());
  }

  private static @Nullable Bytes encodeField(byte @Nullable [] field) {
    return field == null ? null : Bytes.encodeBytes(field);
  }
}
