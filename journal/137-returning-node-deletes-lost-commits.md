# Returning nodes deleted the last copy of lost commits

**Found by** the second tester of the operator's tools (a model), in two ways. A node was drained after `accept-loss`, or had been added after a restored backup.
Each rejoined and deleted its records. The second also made the restored nodes count as older copies.

**Cause.** Only a shard's leader compares logs, and no shard named these nodes any more.

**Fix.** A node marks itself as diverged instead of deleting an unopened log whose shard has since passed an accepted loss. It does the same if it has
registered before and the controller has no record of it. If most voters are behind what it has witnessed, it waits for their controller first.

**Tests.** `LostCommitTest.shouldKeepEntriesOfHolderWhoseReplicaHasMovedAway` and `BackupRestoreTest.shouldIsolateNodeThatWasAddedAfterBackup` fail without the fixes.

**Cost.** The drained node is isolated even if it held nothing that the cluster lacks.
