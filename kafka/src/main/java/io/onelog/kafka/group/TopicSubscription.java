package io.onelog.kafka.group;

import static java.util.Objects.requireNonNullElse;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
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

  private static final int MAX_REGEX_LENGTH = 4_096;

  /** Counted repetitions are compiled into copies, so nested ones multiply the memory. */
  private static final long MAX_EXPANDED_REGEX_LENGTH = 8_192;

  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d+,)?(\\d{1,9}),?\\}");

  /** After one of these, a repetition may apply to more than one character. */
  private static final List<String> OPERAND_ENDS = List.of(")", "}", "?", "*", "+", "\\E");

  static boolean isValidRegex(String regex) {
    if (regex.length() > MAX_REGEX_LENGTH || isExpansionTooLong(regex)) {
      return false;
    }
    try {
      Pattern.compile(regex);
      return true;
    } catch (PatternSyntaxException _) {
      return false;
    }
  }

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

  /** Assumes that each repeated group spans the whole of {@code regex}, which needs no parser. */
  private static boolean isExpansionTooLong(String regex) {
    long length = regex.length();
    long copyCount = 1;
    for (var matcher = REPETITION.matcher(regex); matcher.find(); ) {
      long count = Math.max(1, Long.parseLong(matcher.group(1)));
      String prefix = regex.substring(0, matcher.start());
      if (OPERAND_ENDS.stream().anyMatch(prefix::endsWith)) {
        copyCount *= count;
      } else {
        length += count;
      }
      if (length * copyCount > MAX_EXPANDED_REGEX_LENGTH) {
        return true;
      }
    }
    return false;
  }
}
