# A restore with `--latest` reported a time after a transaction that it had lost

**Found by** a model, as a lead ([3230](3230-testers.md)). Reproduced in the simulator, with the link from the coordinator to the shard's leader blocked: the reported time was 51 ms after the commit's acknowledgment, and its record was aborted.

**Cause.** A commit is acknowledged before its markers arrive. A restore without a cut has no coordinators and aborts what is open, but took the time of the backups for that of the restore. The restore of a deleted stream did the same.

**Rule.** The reported time precedes everything that the restore may lack.

**Fix.** From cluster version 5, a shard's head has the start of its oldest open transaction, and such a restore reports no later time. A backup now reaches the last appended entry instead of the commit index, so that it has the marker of every transaction that was not open.

The transaction is still lost, now after the reported time. Restoring the coordinators' latest backups was rejected on paper: they are from another instant, and could commit a part of a transaction.

**Cost.** One component. The reported time is earlier by up to the age of an open transaction.

**Test.** `CutRestoreTest.shouldRestoreTransactionThatWasAcknowledgedBeforeReportedTime`.
