# A deposed controller leader took its uncommitted entries for committed ones

**Found by** the tester of the cluster (a model). After a partition of 6 s near Raft index 4,096, the former leader marked itself as diverged for good.

**Cause.** Its uncommitted entries extended beyond the index of the new leader's snapshot. Ratis 3.2.2 raises the commit index to an installed
snapshot, but keeps a log that is longer without comparing terms. `CommittedEntryGuard` then found a stale entry at the commit index.

**Fix.** Before the first chunk, the voter handles a heartbeat that names the snapshot's last entry. If that conflicts, it truncates its log there,
and Ratis purges the rest once the snapshot is stored. Earlier entries stay until then, because they may be committed. Relaxing the guard would have
left the stale entries for votes and for other followers.

**Test.** `RatisConsensusLogTest.shouldDiscardUncommittedEntriesAroundIndexOfInstalledSnapshot`, on the real Ratis.
