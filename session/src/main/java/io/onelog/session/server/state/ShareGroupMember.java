package io.onelog.session.server.state;

import io.onelog.core.codec.AddedIn;
import io.onelog.session.server.protocol.ShareFrame;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A member of a shared subscription, as its group knows it. */
public final class ShareGroupMember {
  public enum Status {
    SUBSCRIBED,
    /** It only finishes or returns its leases. */
    UNSUBSCRIBED,
    /** The group has ended since, so nobody gets the leases that it returns. */
    ORPHANED
  }

  final NavigableMap<Long, ShareFrame.Lease> leases = new TreeMap<>();
  long lastLease;
  Status status = Status.SUBSCRIBED;

  /** Returns the open leases by number. */
  public NavigableMap<Long, ShareFrame.Lease> getLeases() {
    return Collections.unmodifiableNavigableMap(leases);
  }

  public Status getStatus() {
    return status;
  }

  public long getLastLease() {
    return lastLease;
  }

  /** A member in a snapshot. */
  public record Image(
      long groupSessionId,
      long memberId,
      long lastLease,
      List<ShareFrame.Lease> leases,
      @AddedIn(formatVersion = 5) Status status) {}
}
