package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V3;

import io.onelog.core.codec.Since;
import io.onelog.stream.server.retained.RetainedChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every requested record of a stream shard from {@code fromOffset} up to, but not including, {@code
 * nextOffset}, in log order.
 *
 * @param fromOffset for retained messages: the {@link ScanPosition#offset} behind the page
 * @param afterTopic for retained messages: the {@link ScanPosition} at which the next read
 *     continues, or null if none remains. If its topic has advanced, they are in topic order.
 * @param changedTopics the answer to {@link Selection#ofChangedTopics}
 * @param transfers for retained messages: the transfers that include some of them
 * @param deletionNumber the source has yet to remove the retained messages of the streams that were
 *     deleted after this {@link io.onelog.metadata.StreamDeletion#number}
 * @param deletedEndOffset 0, unless records from {@code fromOffset} up to this offset were deleted
 *     unread. No message precedes it.
 */
public record MessagePage(
    int shardIndex,
    long fromOffset,
    long nextOffset,
    List<SourceMessage> messages,
    @Nullable String afterTopic,
    List<String> changedTopics,
    List<RetainedChange.Transfer> transfers,
    long deletionNumber,
    @Since(V3) long deletedEndOffset) {
  /** The {@code deletionNumber} of a page that no deletion of another stream affects. */
  public static final long ALL_DELETIONS = Long.MAX_VALUE;

  /** Creates a page of the log. */
  public MessagePage(
      int shardIndex, long fromOffset, long nextOffset, List<SourceMessage> messages) {
    this(shardIndex, fromOffset, nextOffset, messages, 0);
  }

  /** Creates a page of the log that lacks records below {@code deletedEndOffset}. */
  public MessagePage(
      int shardIndex,
      long fromOffset,
      long nextOffset,
      List<SourceMessage> messages,
      long deletedEndOffset) {
    this(
        shardIndex,
        fromOffset,
        nextOffset,
        messages,
        null,
        List.of(),
        List.of(),
        ALL_DELETIONS,
        deletedEndOffset > fromOffset ? deletedEndOffset : 0);
  }

  /** Returns a page of retained messages that has only {@code subset}. */
  public MessagePage withMessages(List<SourceMessage> subset, @Nullable String subsetAfterTopic) {
    return new MessagePage(
        shardIndex,
        fromOffset,
        nextOffset,
        subset,
        subsetAfterTopic,
        changedTopics,
        transfers,
        deletionNumber,
        deletedEndOffset);
  }
}
