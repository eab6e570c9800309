package io.onelog.session.server.state;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;

/**
 * A reference to a record that a session has yet to acknowledge.
 *
 * @param received whether the PUBREC of a QoS 2 delivery has arrived, after which the record is no
 *     longer needed
 * @param scanOffset for the result of a retained scan, an offset below which no record has replaced
 *     it; otherwise {@link #NOT_SCANNED}
 */
public record InboxEntry(
    ShardId source,
    long offset,
    DeliveryOptions options,
    boolean received,
    @AddedIn(formatVersion = 7) long scanOffset) {
  public static final long NOT_SCANNED = 0;

  public InboxEntry {
    options = options.intern();
  }

  public InboxEntry(ShardId source, long offset, DeliveryOptions options, boolean received) {
    this(source, offset, options, received, NOT_SCANNED);
  }
}
