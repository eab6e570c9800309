package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.ShardId;
import io.onelog.core.codec.AddedIn;
import io.onelog.core.codec.Since;
import io.onelog.session.server.protocol.OriginalPosition;
import io.onelog.session.server.protocol.ShareFrame;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a record that a session has yet to acknowledge.
 *
 * @param received whether the PUBREC of a QoS 2 delivery has arrived, after which the record is no
 *     longer needed
 * @param scanOffset for the result of a retained scan, an offset below which no record has replaced
 *     it; otherwise {@link #NOT_SCANNED}
 * @param mayBeSent whether an earlier member of its shared subscription may have been sent it
 * @param origin null unless {@code offset} names an inherited retained message
 */
public record InboxEntry(
    ShardId source,
    long offset,
    DeliveryOptions options,
    boolean received,
    @AddedIn(formatVersion = 7) long scanOffset,
    @Since(V4) boolean mayBeSent,
    @Since(V4) @Nullable OriginalPosition origin) {
  public static final long NOT_SCANNED = 0;

  public InboxEntry {
    options = options.intern();
  }

  public InboxEntry(ShardId source, long offset, DeliveryOptions options, boolean received) {
    this(source, offset, options, received, NOT_SCANNED);
  }

  public InboxEntry(
      ShardId source, long offset, DeliveryOptions options, boolean received, long scanOffset) {
    this(source, offset, options, received, scanOffset, false, null);
  }

  static InboxEntry ofLease(ShareFrame.Lease lease, DeliveryOptions options, boolean mayBeSent) {
    return new InboxEntry(
        lease.source(), lease.offset(), options, false, NOT_SCANNED, mayBeSent, null);
  }
}
