# Open: a restored stream aborts an acknowledged commit

**Found by** a model that [reviewed the simulator's exemptions](4011-review-of-checkers-and-tests.md). `SensorWorkload` checks no transaction from before a stream's deletion, but the manual gives up only those that were open.

**How it showed.** In the simulator, the link from the coordinator to the partition's leader is cut for 0.3 s. EndTxn succeeds, and the stream is deleted and restored. It then lacks that transaction's record.
Without the cut it has the record. This was not run on real processes.

**Cause.** EndTxn is answered once the decision is committed, before its markers. The last backup then has an open transaction, and a restore aborts every such one, as [3504](3504-deleted-stream-lacks-last-records.md) notes.

**No fix was tried.** A sealed shard could still take markers, and write its last backup once each open transaction has been decided or aborted. It would then need a timeout, for a coordinator without a quorum.

**Test.** `StreamRestoreTest.shouldRestoreCommittedTransactionWhoseMarkerArrivesAfterDeletion` is the expected failure `stream-restore-aborts-commit`.
