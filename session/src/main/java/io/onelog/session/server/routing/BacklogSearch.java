package io.onelog.session.server.routing;

import io.onelog.session.server.protocol.MessagePage;
import io.onelog.session.server.protocol.TopicLevels;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One session's request for its next messages in a stream shard. */
public final class BacklogSearch {

  /**
   * The filters of a session that overlap a stream.
   *
   * @param keyHashes the hash of each filter's key or, if some filter matches several keys, of its
   *     levels in {@code levelMask}. It is null if the filters have no common literal level.
   * @param levelMask 0 unless the hashes are those of {@link TopicLevels}
   */
  public record Filters(List<String> topicFilters, int @Nullable [] keyHashes, int levelMask) {}

  final Filters filters;
  final long fromOffset;
  final long endOffset;
  final int maxMessages;
  final BooleanSupplier isNeeded;
  final Consumer<MessagePage> callback;

  /** When the search joined the reads of its {@link SharedScan}. */
  long joinedAtNanos;

  /** The greatest {@link MessagePage#deletedEndOffset} of the pages since then. */
  long deletedEndOffset;

  /**
   * Creates a search that gives {@code callback} one page, unless {@code isNeeded} is false by
   * then. The page covers at least {@code fromOffset}, and may end before or after {@code
   * endOffset}, which must be greater and committed.
   */
  public BacklogSearch(
      Filters filters,
      long fromOffset,
      long endOffset,
      int maxMessages,
      BooleanSupplier isNeeded,
      Consumer<MessagePage> callback) {
    this.filters = filters;
    this.fromOffset = fromOffset;
    this.endOffset = endOffset;
    this.maxMessages = maxMessages;
    this.isNeeded = isNeeded;
    this.callback = callback;
  }
}
