# A restored stream waited for a dead node

**Found** by a model tester. One node froze just before `onelog stream restore`, and no shard got a leader.

**Cause.** The first election needs every replica's vote, because they may have loaded different backups.

**Fix.** A deleted stream writes no further backup, so the votes of all live replicas suffice, if they are at least two. The others count only once they have caught up with the winner.

**Limit.** A backup that was in flight at the deletion can still arrive. A node that alone has loaded it, and then dies before the election, returns as diverged.

**Test.** `StreamRestoreTest.shouldElectLeaderWithoutNodeThatFailsDuringLoad`.
