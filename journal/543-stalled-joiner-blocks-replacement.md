# A stalled joiner kept a replaced voter out

**Found.** A documented limit: a joining voter that never caught up kept a node with a higher id and a new disk from regaining its vote.

**Cause.** The leader stepped down to end the stalled change, but each successor started with the lowest node id again.

**Fix.** `PeerChangeQueue` selects among the changes that one task has requested: first those that have not failed under this leader, and among
those an established voter's. So a stalled replacement cannot starve the others either.

**Test.** `VoterMembershipTest.shouldAdmitReplacementInTermAfterStalledJoin`, which was an expected failure.
