# A removed group's unread count included the offsets that a restore had skipped

**Found** by a model that reviewed the design. Reproduced in the simulator: after a restore and two new records, deleting a group with 4 unread records reported 14,746,509,316.

**Cause.** The controller has the group's offset, and subtracts it from the end offset that the shard's leader reports. Only the leader knows where the gap begins.
It could trim a gap at the end of the log, but not one before a record.

**Fix.** `Command.ShardRange` carries the shard's skipped ranges, and the controller excludes them with the function that `SkippedOffsets` uses.

**Test.** Three new cases of `RestoredCountsTest.shouldCountOnlyRecordsOfRemovedGroup` failed before the fix.

**Cost.** One component in cluster version 4. Earlier versions count as before, since the leader does not know the groups' offsets. A total that is already wrong expires after a day.

**Still open** (`lost-offsets-count-as-records`). The offsets that an accepted loss or `onelog node restore` has lost are in no `OffsetGap`, so they count as records. That was not attempted: each shard has ranges of its own, which would have to be added to its log, its snapshots and its backups.
