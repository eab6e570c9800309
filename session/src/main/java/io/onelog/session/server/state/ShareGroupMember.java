package io.onelog.session.server.state;

import io.onelog.session.server.protocol.ShareFrame;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A member of a shared subscription, as its group knows it. */
public final class ShareGroupMember {
  final NavigableMap<Long, ShareFrame.Lease> leases = new TreeMap<>();
  long lastLease;

  /** Returns the open leases by number. */
  public NavigableMap<Long, ShareFrame.Lease> getLeases() {
    return Collections.unmodifiableNavigableMap(leases);
  }

  public long getLastLease() {
    return lastLease;
  }

  /** A member in a snapshot. */
  public record Image(
      long groupSessionId, long memberId, long lastLease, List<ShareFrame.Lease> leases) {}
}
