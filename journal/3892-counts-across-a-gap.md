# Counts across a restore's gap were unknown without a local replica

**Found by** the author of [2890](2890-skipped-offsets-count-as-records.md) (a model), when the formats were fixed.

**Fix.** From cluster version 6, `ReplicaReport` has the replica's skipped ranges, and any node counts with the leader's. Below it, the local replica's still apply.

**Cost.** One component, which is empty unless the shard has a gap.

**Test.** `ClusterSnapshotTest.shouldCountAcrossGapWithoutLocalReplicaOnlyIfLeaderReportsIt`.
