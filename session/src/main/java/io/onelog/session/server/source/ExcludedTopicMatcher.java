package io.onelog.session.server.source;

import io.onelog.metadata.TopicTemplate;
import io.onelog.session.server.protocol.Poll;
import io.onelog.stream.mapping.RecordDecoder;
import io.onelog.stream.record.RecordReader;
import io.onelog.stream.record.Slice;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Recognizes the records of a poll's excluded topics during one scan of one shard. */
final class ExcludedTopicMatcher {
  private final List<Poll.ExcludedTopic> excludedTopics;
  private final int shardIndex;

  // The previous excluded record, so that a run of one topic formats it once.
  private byte @Nullable [] previousKey;
  private @Nullable String previousSubtopic;

  ExcludedTopicMatcher(List<Poll.ExcludedTopic> excludedTopics, int shardIndex) {
    this.excludedTopics = excludedTopics;
    this.shardIndex = shardIndex;
  }

  boolean isExcluded(int keyHash, RecordReader record, TopicTemplate template) {
    if (!hasExcludedTopic(keyHash)) {
      return false;
    }
    Slice key = record.getKey();
    String subtopic = RecordDecoder.findSubtopic(template, record);
    if (previousKey != null
        && !key.isNull()
        && key.hasContent(previousKey)
        && Objects.equals(subtopic, previousSubtopic)) {
      return true;
    }
    String topic = RecordDecoder.decodeTopic(template, record);
    if (topic == null
        || !excludedTopics.contains(new Poll.ExcludedTopic(shardIndex, keyHash, topic))) {
      return false;
    }
    previousKey = key.isNull() ? null : key.toByteArray();
    previousSubtopic = subtopic;
    return true;
  }

  private boolean hasExcludedTopic(int keyHash) {
    for (int index = 0; index < excludedTopics.size(); index++) {
      if (excludedTopics.get(index).keyHash() == keyHash) {
        return true;
      }
    }
    return false;
  }
}
