package io.onelog.session.server.routing;

import io.onelog.core.ShardId;
import io.onelog.session.protocol.MessageSizes;
import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.Poll;
import io.onelog.session.server.protocol.SourceMessage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The busy topics that one source is asked to omit, because their messages have no effect: they
 * match no subscription, or only sessions that read from their own cursors. A flood on one topic
 * therefore does not delay the other messages of its shard. See journal/57-routing-by-key.md.
 */
final class TopicExclusions {
  private static final int MAX_TOPIC_COUNT = 16;
  private static final long LIFETIME_NANOS = Duration.ofSeconds(5).toNanos();

  /** A topic is busy if it fills at least this fraction of {@code maxReplyBytes}. */
  private static final int REPLY_BYTES_DIVISOR = 2 * MAX_TOPIC_COUNT;

  private final StreamPoller.Context context;
  private final int streamId;
  private final SequencedMap<Poll.ExcludedTopic, Long> expiryNanosByTopic = new LinkedHashMap<>();

  TopicExclusions(StreamPoller.Context context, int streamId) {
    this.context = context;
    this.streamId = streamId;
  }

  /** Makes the topic of the last message of {@code page} a candidate if it is busy. */
  void samplePage(MessagePage page) {
    StreamInterest interest =
        page.messages().size() < 2 ? null : context.interests().findInterest(streamId);
    if (interest == null) {
      return;
    }
    String topic = page.messages().getLast().message().topic();
    long topicBytes =
        page.messages().stream()
            .map(SourceMessage::message)
            .filter(message -> message.topic().equals(topic))
            .mapToLong(MessageSizes::estimateBytes)
            .sum();
    if (topicBytes >= context.routing().maxReplyBytes() / REPLY_BYTES_DIVISOR) {
      expiryNanosByTopic.putLast(
          new Poll.ExcludedTopic(page.shardIndex(), interest.hashTopicKey(topic), topic),
          context.loop().getMonotonicNanos() + LIFETIME_NANOS);
    }
  }

  /** Returns the topics to exclude from the next poll. */
  List<Poll.ExcludedTopic> listTopics() {
    long nowNanos = context.loop().getMonotonicNanos();
    expiryNanosByTopic
        .entrySet()
        .removeIf(entry -> entry.getValue() <= nowNanos || isNeeded(entry.getKey()));
    while (expiryNanosByTopic.size() > MAX_TOPIC_COUNT) {
      expiryNanosByTopic.pollFirstEntry();
    }
    return List.copyOf(expiryNanosByTopic.keySet());
  }

  /** Returns whether the replies to {@code poll} may lack a message that some target needs now. */
  boolean excludesNeededTopic(Poll poll) {
    return !poll.excludedTopics().isEmpty()
        && poll.excludedTopics().stream().anyMatch(this::isNeeded);
  }

  private boolean isNeeded(Poll.ExcludedTopic excluded) {
    return context
        .pageRouter()
        .isTopicNeeded(new ShardId(streamId, excluded.shardIndex()), excluded.topic());
  }
}
