package io.onelog.session.server.protocol;

import io.onelog.core.codec.ClusterVersion;
import io.onelog.core.codec.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which records of a stream shard a read returns. A read may stop before {@code endOffset}.
 *
 * @param offsets if not empty, the only offsets to return, in ascending order
 * @param retained if not null, the read returns retained messages below {@code endOffset} in topic
 *     order, and not records of the log
 * @param deletedStreamIds see {@link #ofRecordsBeforeDeletion}
 * @param levelMask if not 0, {@code filter} has the hashes of these {@link TopicLevels}, and not
 *     those of keys
 */
public record Selection(
    long fromOffset,
    long endOffset,
    long[] offsets,
    KeyFilter filter,
    int maxMessages,
    @Nullable Retained retained,
    List<Integer> deletedStreamIds,
    @Since(ClusterVersion.V6) int levelMask) {
  private static final long[] ANY_OFFSET = {};

  /**
   * The retained messages that match {@code topicFilter} and sort behind {@code afterTopic}.
   *
   * @param probedTopics if not empty, the read returns only {@link MessagePage#changedTopics}
   * @param shardCount if not 0, the read omits the keys that belong to another of that many shards
   */
  public record Retained(
      String topicFilter,
      String afterTopic,
      List<String> probedTopics,
      @Since(ClusterVersion.V3) int shardCount) {}

  /**
   * Asks which {@code topics} have had a retained record below {@code endOffset}. A catch-all shard
   * answers with those that it can still serve.
   */
  public static Selection ofChangedTopics(List<String> topics, long endOffset) {
    return ofRetained(new Retained("", "", topics, 0), endOffset, 0);
  }

  /** Selects the next {@code maxMessages} retained messages below {@code endOffset}. */
  public static Selection ofRetained(Retained retained, long endOffset, int maxMessages) {
    return new Selection(
        0, endOffset, ANY_OFFSET, KeyFilter.ALL_KEYS, maxMessages, retained, List.of(), 0);
  }

  /**
   * Selects the copies of the retained messages at the ascending {@code offsets} that records from
   * {@code searchOffset} on have replaced. The page's next offset continues the search, or is
   * {@link Long#MAX_VALUE} at its end. Its messages are in the order of their replacement.
   */
  public static Selection ofCopies(long[] offsets, long searchOffset) {
    return new Selection(
        searchOffset,
        searchOffset,
        offsets,
        KeyFilter.ALL_KEYS,
        offsets.length,
        new Retained("", "", List.of(), 0),
        List.of(),
        0);
  }

  /** Selects the records at the ascending {@code offsets}. */
  public static Selection ofOffsets(long[] offsets) {
    long endOffset = offsets[offsets.length - 1] + 1;
    return new Selection(
        offsets[0], endOffset, offsets, KeyFilter.ALL_KEYS, offsets.length, null, List.of(), 0);
  }

  /** Selects the first {@code maxMessages} records of a range that pass {@code filter}. */
  public static Selection ofRange(
      long fromOffset, long endOffset, KeyFilter filter, int maxMessages) {
    return ofRange(fromOffset, endOffset, filter, 0, maxMessages);
  }

  /** The same for a {@code filter} of the topic levels in {@code levelMask}, unless that is 0. */
  public static Selection ofRange(
      long fromOffset, long endOffset, KeyFilter filter, int levelMask, int maxMessages) {
    return new Selection(
        fromOffset, endOffset, ANY_OFFSET, filter, maxMessages, null, List.of(), levelMask);
  }

  /**
   * Selects no message. The page of a catch-all shard ends before the first record that may have a
   * topic of the built-in {@code streamIds}.
   */
  public static Selection ofRecordsBeforeDeletion(List<Integer> streamIds) {
    return new Selection(0, Long.MAX_VALUE, ANY_OFFSET, KeyFilter.ALL_KEYS, 0, null, streamIds, 0);
  }

  /** Returns the next offset of a page after which nothing remains to be read. */
  public long getFinalOffset() {
    return retained != null && offsets.length > 0 ? Long.MAX_VALUE : endOffset;
  }

  /** Returns whether the read returns messages of the log. */
  public boolean selectsLogMessages() {
    return retained == null && deletedStreamIds.isEmpty();
  }
}
