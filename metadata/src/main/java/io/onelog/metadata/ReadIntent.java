package io.onelog.metadata;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * The streams that a session shard may be reading. The shard adds a stream before it starts to read
 * it, so retention can ignore an unavailable shard in all other streams.
 *
 * @param version the compare-and-set token of {@link Command.ReplaceReadIntent}. Each addition
 *     raises it.
 * @param nextStreamId the shard may follow its topics into streams from this id on without an
 *     addition
 */
public record ReadIntent(long version, int nextStreamId, Set<Integer> streamIds) {
  /** Rules out no stream. */
  public static final ReadIntent UNKNOWN = new ReadIntent(0, 0, Set.of());

  /** An intent with more streams rules out none, which bounds the size of an image. */
  private static final int MAX_STREAM_COUNT = 1_024;

  public ReadIntent {
    nextStreamId = streamIds.size() > MAX_STREAM_COUNT ? 0 : nextStreamId;
    streamIds =
        nextStreamId == 0 ? Set.of() : Collections.unmodifiableSet(new TreeSet<>(streamIds));
  }

  /** Returns false only if the session shard cannot need any record of {@code streamId}. */
  public boolean mayReadStream(int streamId, ClusterMetadata metadata) {
    int catchAllId = metadata.getCatchAllStreamId();
    // The subscriptions of a deleted built-in stream go on in the catch-all stream.
    boolean mayReadCatchAll =
        catchAllId >= nextStreamId
            || streamIds.contains(catchAllId)
            || metadata.getDeletedBuiltInStreamIds().stream().anyMatch(streamIds::contains);
    if (streamId == catchAllId) {
      return mayReadCatchAll;
    }
    // Templates are disjoint, so a later stream takes its topics from the catch-all or a deleted
    // one.
    return streamIds.contains(streamId)
        || (streamId >= nextStreamId
            && (mayReadCatchAll || streamIds.stream().anyMatch(metadata::isStreamDeleted)));
  }
}
