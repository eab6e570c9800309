# A restored stream could lack more than its last two minutes

**Found by** a model reviewer ([3301](3301-contradictions-in-the-manual.md)), by reading: a backup takes time, and none is made while uploads lag or the store is down.

**Cause.** A deletion discarded the shards at once, with whatever the store lacked.

**Rule.** A shard is discarded only when the store has a backup of its end.

**Fix.** From cluster version 5 the seal lists the unsaved shards. Such a shard reports its end offset as before, so a successor of the same name does not wait. It keeps its records and its state, also through a change of leader,
finishes its uploads, writes one more backup, and reports that. A cluster without a store reports it at once. `StreamRestorer` waits for 4 s for those reports and then fails retriably, because the shards still write to the directory that it would read.
A restore now has every record. A transaction whose marker had not reached the shard is still aborted.

Making the deletion wait for a backup was rejected on paper: a deletion would fail while the store is down, and the writes between the backup and the deletion would still be lost.

**Exceptions.** A deletion must free full disks and get rid of a dead shard. So a shard gives up its last backup if a replica's disk is full, and is not listed if fewer than two replicas are alive.

**Cost.** Two components. Every deletion takes one report per shard, and frees its disk space only after the last backup.

**Tests.** `StreamRestoreTest.shouldRestoreEverythingThatWasWrittenWhileUploadsFailed`, which fails without the fix, and `shouldRestoreLastRecordsOfStreamThatHasJustBeenDeleted`. The simulator's `StreamRestoreScenario` now requires every record, where it accepted a prefix.
