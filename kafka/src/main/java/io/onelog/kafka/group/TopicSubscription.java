package io.onelog.kafka.group;

import static java.util.Objects.requireNonNullElse;

import io.onelog.metadata.ClusterMetadata;
import io.onelog.metadata.StreamInfo;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;

/**
 * The topics of a member in the consumer protocol.
 *
 * @param regex in RE2 syntax; empty if there is none
 */
record TopicSubscription(List<String> names, String regex) {
  static final TopicSubscription EMPTY = new TopicSubscription(List.of(), "");

  /** Returns this subscription with the fields that {@code heartbeat} sets. */
  TopicSubscription applyHeartbeat(ConsumerGroupHeartbeatRequestData heartbeat) {
    return new TopicSubscription(
        heartbeat.subscribedTopicNames() == null
            ? names
            : List.copyOf(new TreeSet<>(heartbeat.subscribedTopicNames())),
        requireNonNullElse(heartbeat.subscribedTopicRegex(), regex));
  }

  /** Returns the shard count of each existing, allowed stream of the subscription, by stream id. */
  SortedMap<Integer, Integer> resolveStreams(
      ClusterMetadata metadata, PatternMatches patterns, Predicate<String> isAllowed) {
    Stream<StreamInfo> streams =
        Stream.concat(
                names.stream().map(metadata::getStreamByName),
                patterns.getStreamIds(regex).stream().map(metadata::getStream))
            .filter(Objects::nonNull)
            .filter(stream -> isAllowed.test(stream.name()));
    SortedMap<Integer, Integer> shardCounts = new TreeMap<>();
    streams.forEach(stream -> shardCounts.put(stream.id(), stream.getShardCount()));
    return shardCounts;
  }
}
