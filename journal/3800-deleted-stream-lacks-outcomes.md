# A gap counts the commands that were in flight at their stream's deletion

**Found by** a model tester. [Entry 3560](3560-deleted-stream-lacks-outcomes.md) has the cause, and an attempt that reported a loss for every deletion.

**Rule.** A session shard counts each record of a deleted stream that it would have been routed and was not. It counts another record only if it cannot learn that it would not have been.

**Fix**, from cluster version 6.

1. The controller keeps the base and the reported end of each shard in the stream's `StreamDeletion`.
2. The polls that are open at the deletion run for 2 s more, also in the sealed shards. A session shard counts the messages that match there or whose key has its home there, and its positions pass the others (`DeletedStreamPolls`).
3. `UnroutedRecordCounter` logs the positions before the cursors are dropped, and counts what lies between each and its shard's end. A shard that has never read the stream counts from the base.

**Failed attempt.** The first version had only steps 1 and 3. A position moves past foreign records only with the progress report of each second, so a command that was routed 0.3 s before the deletion
still gave three gaps in four session shards, and `OutcomeEventTest.shouldReportCommandsOfDeletedStream` failed.

| The tester's script, four deletions | Not received | Counted in gaps |
|---|---|---|
| Before | 26 of 1,839 | 0 |
| After | 24 of 2,267 | 24 |
| After, with no command in flight | 0 of 2,063 | 0 |

**Limits.** A session shard that is behind, unwritable or changing its leader counts all records beyond its positions, so the count is an upper bound. The gap for a stream shard without a leader appears when that shard reports or is given up,
and counts 1 in the second case. A session shard that has no leader during 256 deletions misses the oldest. A command without a subscriber in the last 2 s is [counted](3110-deleted-broadcast-lacks-outcomes.md) as before,
because the other shards may never route it.

**Cost.** Up to 4,096 ranges in the metadata image, besides those of the latest deletion. A session node that has yet to learn of a deletion can route the sealed shards' last records.

**Tests.** Five in `FinalOutcomeTest`, from `shouldReportGapForUnroutedCommandsOfDeletedStream` on, and `SealRulesTest.shouldPublishOffsetRangesOfDeletedStreamWithOutcomes`.
`EntryReservationTest.shouldCountGapIfStreamOfInheritedReservationIsDeleted` now deletes without reported ends, so that it still counts only the reservation.
