package io.onelog.session.server.state;

import static io.onelog.core.codec.ClusterVersion.V4;

import io.onelog.core.codec.Since;
import io.onelog.core.codec.TypeId;
import io.onelog.session.Subscription;
import io.onelog.session.server.protocol.ShareFrame;
import java.util.List;

/** The content of a {@link SessionOperation.Share}. See {@link ShareFrame} for the terms. */
public sealed interface ShareChange {
  /** Member: adds a shared subscription under a new {@code memberId}, or replaces its options. */
  @TypeId(1)
  record Join(long memberId, long sessionId, Subscription subscription) implements ShareChange {}

  /** Member: accepts no more leases. */
  @TypeId(2)
  record Leave(long memberId) implements ShareChange {}

  /**
   * Member: puts the first {@code keptCount} of {@code leases} in the inbox, and returns the
   * others.
   */
  @TypeId(3)
  record Accept(long memberId, List<ShareFrame.Lease> leases, int keptCount)
      implements ShareChange {}

  /** Member: forgets the returns that the group has committed. */
  @TypeId(4)
  record ConfirmReturns(long memberId, List<Long> leaseNumbers) implements ShareChange {}

  /** Member: forgets a membership that the group has removed. */
  @TypeId(5)
  record RemoveMembership(long memberId) implements ShareChange {}

  /** Group: adds a member to the group whose queue is the inbox of {@code groupSessionId}. */
  @TypeId(6)
  record AddMember(long groupSessionId, long memberId) implements ShareChange {}

  /** Group: leases the first entry of its queue to a member. */
  @TypeId(7)
  record GrantLease(long groupSessionId, long memberId) implements ShareChange {}

  /**
   * Group: ends the {@code finished} leases, and puts the {@code returned} ones back in its queue.
   * The client of the member may have been sent those that are also in {@code sent}.
   */
  @TypeId(8)
  record EndLeases(
      long groupSessionId,
      long memberId,
      List<Long> finished,
      List<Long> returned,
      @Since(V4) List<Long> sent)
      implements ShareChange {}

  /** Group: removes a member that has no lease. */
  @TypeId(9)
  record RemoveMember(long groupSessionId, long memberId) implements ShareChange {}

  /**
   * Group: ignores the reports of earlier leaders of session shard {@code shardIndex} from now on.
   */
  @TypeId(10)
  record RaiseEpoch(int shardIndex, int leaderEpoch) implements ShareChange {}

  /** Group: a member has unsubscribed, and stays until its leases have ended. */
  @TypeId(11)
  record UnsubscribeMember(long groupSessionId, long memberId) implements ShareChange {}

  /** Group: discards its queue, and the leases that its present members return from now on. */
  @TypeId(12)
  record DiscardQueue(long groupSessionId) implements ShareChange {}

  /** Group: numbers a member's next lease after {@code lastLease}, which a lost entry granted. */
  @TypeId(13)
  record SkipLeases(long groupSessionId, long memberId, long lastLease) implements ShareChange {}

  /** Member: its client may have been sent these leases, which the next operation returns. */
  @Since(V4)
  @TypeId(14)
  record MarkLeasesSent(long memberId, List<Long> leaseNumbers) implements ShareChange {}
}
