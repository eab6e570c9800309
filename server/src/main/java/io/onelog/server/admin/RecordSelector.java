package io.onelog.server.admin;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.TopicTemplate;
import io.onelog.replication.remote.RecordQuery;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.mapping.TopicFilter;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import io.onelog.tiering.format.KeyIndex;
import org.jspecify.annotations.Nullable;

/** Applies the filters of {@code query} to the records of a stream with {@code template}. */
record RecordSelector(Query.ReadRecords query, TopicTemplate template) {
  /** Returns the filters that an index can apply, or null if there are none. */
  @Nullable RecordQuery createIndexQuery() {
    byte[] key = query.key();
    TimeRange range = requireNonNullElse(query.timeRange(), TimeRange.UNBOUNDED);
    return key == null && query.timeRange() == null
        ? null
        : new RecordQuery(
            key == null ? RecordQuery.ANY_KEY : KeyIndex.hashKey(new Slice().wrap(key)),
            range.sinceMillis(),
            range.untilMillis());
  }

  /** Returns a copy of the current record of {@code reader}, or null if a filter rejects it. */
  QueryResult.@Nullable StoredRecord selectRecord(RecordReader reader, int shardIndex) {
    byte[] key = query.key();
    TimeRange range = query.timeRange();
    if ((key != null && !reader.getKey().hasContent(key))
        || (range != null && !range.contains(reader.getTimestamp()))) {
      return null;
    }
    String topic =
        template.equals(TopicTemplate.NONE) ? null : RecordDecoder.decodeTopic(template, reader);
    String filter = query.topicFilter();
    return filter != null && (topic == null || !TopicFilter.matches(filter, topic))
        ? null
        : RecordScan.copyRecord(reader, shardIndex, topic);
  }
}
