# Moves off full disks never ended

**Found.** The tester of the operator's tools (a model) added a node to three full ones. It copied 14 replicas, no move ended, and writes
stayed refused.

**Cause.** A move waited for every target replica to be in sync, which included free space. The planner also skipped each shard with a
replica outside the ISR, as that of a single full node is.

**Fix.** A target replica counts if it holds the whole log. While the leader's disk is full, the ISR of a moving shard still gets its
bounded tail. The planner may move a live node's replica that is the only one out of sync.

**Test.** `ReassignmentTest.shouldFinishMoveWhileEveryOldReplicaHasFullDisk` and
`PlacementTest.shouldMoveOnlyTheOutOfSyncReplicaOfLiveNode`.
