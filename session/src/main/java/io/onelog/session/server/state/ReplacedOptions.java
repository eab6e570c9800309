package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.session.Subscription;
import java.util.Arrays;
import java.util.SortedMap;

/**
 * The options that a subscription had before it was replaced. They still apply to the records that
 * had been routed by then, as they do to those in the inbox.
 *
 * @param options its filter is empty, so that a snapshot does not repeat it
 * @param endSequence the end of those records in the filter's queue, or 0
 * @param sourceKeys the sources of {@code endOffsets}, in ascending order
 * @param endOffsets the end of those records in each source in which the session was behind
 */
public record ReplacedOptions(
    Subscription options, long endSequence, long[] sourceKeys, long[] endOffsets) {

  /** Keeps the current options of {@code subscription}, and whatever its earlier ones deliver. */
  static ReplacedOptions of(
      ActiveSubscription subscription, long endSequence, SortedMap<ShardId, Long> endOffsets) {
    Subscription current = subscription.getOptions();
    Subscription earlier = subscription.replaced == null ? current : subscription.replaced.options;
    return new ReplacedOptions(
        new Subscription(
            "",
            Math.max(current.qos(), earlier.qos()),
            current.noLocal() && earlier.noLocal(),
            current.retainAsPublished(),
            current.retainHandling(),
            current.identifier()),
        endSequence,
        endOffsets.keySet().stream().mapToLong(ReplacedOptions::toKey).toArray(),
        endOffsets.values().stream().mapToLong(Long::longValue).toArray());
  }

  boolean coversRecord(ShardId source, long offset) {
    int index = Arrays.binarySearch(sourceKeys, toKey(source));
    return index >= 0 && offset < endOffsets[index];
  }

  private static long toKey(ShardId source) {
    return ((long) source.streamId() << Integer.SIZE) | source.index();
  }
}
