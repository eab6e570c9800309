# 728: Compaction stayed postponed after the disks were enlarged

**Found by** a tester of the fixes (a model). In an idle cluster with 545 MiB free on each node, a pass with a result of 120 MB still ended with `insufficient_space`.

**Cause.** Followers reported [their free space](651-compaction-exceeds-free-space.md) only with acknowledgments, so without writes the leader kept the old value.

**Fix.** A follower also sends a frame when its free space has changed by 1 MiB.

**Test.** `CommitTest.shouldLearnFreeSpaceOfIdleFollowers`, which failed first.
