# A rolling restart left no node that could lead

**Found by** the tester of [the handover after a replay](609-handover-before-replay.md) (a model). With disks that read 25 MB/s, each node was restarted
once `/health/stoppable` approved it. After the third stop, all 48 partitions stalled, for up to 39 s.

**Cause.** The check counted a node that was in sync but still replaying its logs.

**Fix.** Such a node does not count, unless the stopping node has a full or stalled disk. No partition then stalled for over 3 s.

**Cost.** A rolling restart waits for each replay, there about 50 s per node instead of 10.

**Test.** `NodeConditionsTest.shouldNotCountImpairedNode`.
