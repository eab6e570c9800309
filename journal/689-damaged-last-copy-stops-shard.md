# One damaged entry stops a shard that has lost two replicas

**Found by** the tester of the recovery fixes (a model). Two of three disks were erased while one of the survivor's 1,500 entries was damaged.
`accept-loss` succeeded, but the shard had no working leader 60 s later. Without the damage it recovered.

**Cause.** Followers copy the log in order, and no peer can repair the entry. The leader therefore never commits the start of its epoch.

**Still open.** No fix was attempted. Starting the followers after the entry would lose the intact records before it at the next change of leader,
so the entry needs a replacement that keeps its offsets and the state that follows it.

**Test.** `LostCommitTest.shouldAcceptWritesAfterLossIfOldEntryOfOnlySurvivorIsDamaged` is expected to fail.
