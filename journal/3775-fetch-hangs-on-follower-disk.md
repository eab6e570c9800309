# A Fetch hung on a follower's stalled disk

**Found by** a model tester, by reading, and reproduced in the simulated runtime.

**Cause.** Only a new leader epoch ended a Fetch that waited for the disk, and a follower's stall causes none.

**Fix.** A follower ends such a Fetch after 6 s with `NOT_LEADER_OR_FOLLOWER`. A site port then reads from the leader, and a consumer with `client.rack` returns to it.

**Cost.** A follower whose cold reads queue for over 6 s passes those reads to the leader, which may be in another site. Each such Fetch waits the 6 s while the follower stays in sync.

**Test.** `FollowerFetchTest.shouldReadFromLeaderWhileLocalDiskStalls` failed before the fix.
