package io.onelog.stream.server.retained;

import io.onelog.metadata.TopicTemplate;
import io.onelog.stream.server.retained.RetainedChange.Removal;
import io.onelog.stream.server.retained.RetainedTable.Stored;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;

/** Finds the messages of a {@link Removal} in a shard whose stream has {@code template}. */
record RemovalMatcher(TopicTemplate template, Removal removal) {
  boolean matches(Stored stored, long clientKey) {
    String keyTopic = removal.keyTopic();
    return stored.offset() < removal.endOffset()
        && (clientKey == removal.clientKey()
            || (keyTopic != null && hasKeyOf(stored.topic(), keyTopic)));
  }

  /** Returns a mutable list that includes the {@code topics} with the removed key. */
  List<String> listKeyTopics(NavigableSet<String> topics) {
    List<String> matches = new ArrayList<>();
    String keyTopic = removal.keyTopic();
    if (keyTopic != null && template.hasLevelWildcard()) {
      topics.stream().filter(topic -> hasKeyOf(topic, keyTopic)).forEach(matches::add);
    } else if (keyTopic != null) {
      matches.add(keyTopic);
      matches.addAll(topics.subSet(keyTopic + '/', keyTopic + (char) ('/' + 1)));
    }
    return matches;
  }

  private boolean hasKeyOf(String topic, String keyTopic) {
    return template.hasLevelWildcard()
        ? template.haveSameKey(topic, keyTopic)
        : (topic + '/').startsWith(keyTopic + '/');
  }
}
