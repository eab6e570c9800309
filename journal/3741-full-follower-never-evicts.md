# A full follower never freed its disk, although the store had its records

**Found by** a model tester, on real processes. The first of three disks that filled left every ISR, and stayed full after all records were uploaded. One more stopped node then stopped all writes.

**Cause.** A full follower that no commit needs is only probed. A probe has the log start, but no remote index, and a replica evicts only what its own index lists.

**Rule.** Every replica can drop what is uploaded, also one that takes no entries.

**Fix.** Such a follower gets the leader's snapshot once that lists uploads beyond its log, as one that is far behind does. The snapshot replaces its log. It gets no further one until it has received entries again.
Adding the index to the probe was rejected on paper: the follower's stored snapshot would have to list objects for entries that it has not applied.

**Cost.** One snapshot per shard and full follower. The leader's stored snapshot can be a backup interval old, so that takes up to two minutes after the upload.

**Test.** `TieringFaultsTest.shouldFreeFullFollowerThatHasLeftIsrBeforeUploads` failed before the fix. In the tester's script, the node was back in every ISR 42 s after the store returned (one run).

[Entry 3980](3980-full-follower-lacks-snapshot-tail.md) corrects this fix.
