package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What taking one record from the queues of its filters would give a session.
 *
 * @param options null for a range, and for a record that the session does not take from the queue
 * @param isStale whether it has QoS 0 and is not for the present connection, and so is skipped
 * @param filters those of the session's subscriptions whose queues have the record
 */
public record QueuedDelivery(
    ShardId source,
    long offset,
    boolean isRange,
    @Nullable DeliveryOptions options,
    boolean isStale,
    List<String> filters) {
  public static final int COUNT_PER_WORK_UNIT = 8;
}
