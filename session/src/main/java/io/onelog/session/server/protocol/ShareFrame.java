package io.onelog.session.server.protocol;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.ShardId;
import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.transport.Message;
import java.util.List;

/**
 * Messages between the session shard of a shared subscription's member and that of its group. The
 * group <em>leases</em> references to a member, numbered from 1, and keeps them until the member
 * has finished or returned them. Both messages describe committed state in full, so any may be lost
 * or repeated.
 */
@TypeId(416)
public record ShareFrame(List<Report> reports) implements Message {
  /**
   * A member's state. The first report joins the group. Every lease up to {@code acceptedLease}
   * that is neither held nor returned is finished.
   *
   * @param leaderEpoch of the member's shard; a deposed leader's report must not join again
   * @param number rises with each report of the member, also across leader epochs
   * @param maxLease the highest lease number that the member has room for
   * @param isSubscribed false once the member only finishes the leases that it holds
   * @param sentLeases those of {@code returnedLeases} that its client may have been sent
   */
  public record Report(
      String sharedFilter,
      long memberId,
      int leaderEpoch,
      long number,
      long acceptedLease,
      List<Long> heldLeases,
      List<Long> returnedLeases,
      long maxLease,
      boolean isSubscribed,
      @Since(V4) List<Long> sentLeases) {

    /** Returns whether the member holds nothing and will accept nothing. */
    public boolean leaving() {
      return !isSubscribed && heldLeases.isEmpty();
    }
  }

  /**
   * One reference, with the QoS and the RETAIN flag of its message. {@code mayBeSent} refers to the
   * members that have returned it.
   */
  public record Lease(
      long number,
      ShardId source,
      long offset,
      int qos,
      boolean retain,
      @Since(V4) boolean mayBeSent) {}

  /**
   * A group's answer, which it also sends unasked when it has new leases.
   *
   * @param reportNumber the number of the latest report that the group has handled
   * @param leases all that the member has not reported as accepted, in ascending order
   * @param returnedLeases the returns that the member may now forget
   * @param left whether the group has removed the member
   */
  public record Grant(
      long memberId,
      long reportNumber,
      List<Lease> leases,
      List<Long> returnedLeases,
      boolean left) {}

  /** A group's request for a report, which a member that does not exist answers as leaving. */
  public record Probe(String sharedFilter, long memberId) {}

  /** The probes that became ready together. */
  @TypeId(418)
  public record ProbeBatch(List<Probe> probes) implements Message {}

  /** The grants that became ready together. */
  @TypeId(417)
  public record Reply(List<Grant> grants) implements Message {}
}
