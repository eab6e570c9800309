# The controller commits a deletion of unread records with its count

**Problem.** A leader reported unread records after their deletion had committed, so its crash in between lost the count.

| Option | Result |
|---|---|
| Report first | Counts a deletion that never commits. |
| Let the next leader count from the groups' offsets | Too low once a group has reset its offset. |
| Put the count in the log-start entry | It must then survive snapshots until the controller confirms it. |
| **`RaiseLogStart` carries the readers' positions** | Chosen. One entry of the controller deletes and counts, and the stored log start makes a repetition count nothing. |

A deletion without unread records takes no controller write. DeleteRecords must work without the controller, and then still reports afterwards.

**Compacted streams** now use [the controller's log start](2102-deletion-without-commit.md) too, once their last pass is committed. A full follower lacks the log-start entry,
so it adopts the start as far as its own last pass reaches, takes a snapshot and frees the originals. A follower without any pass has nothing that it may free.

**A bug that this work exposed.** After a log start that only the controller had committed, no replica counted its state as current until the next deletion.
A ready leader now logs that start.

**Tests**, which fail without the change: `RetentionTest.shouldCountUnreadRecordsIfLeaderCrashesAsTheirDeletionTakesEffect` and `shouldResumeWritesIfBacklogOfFullFollowerExceedsItsReserve`,
and `CompactionRemovalTest.shouldResumeWritesIfMemberDiesWhileLaggingFollowerIsFull`.
With the report after the entry, the focused scenario `unread-reports` failed in its seeds 5, 41 and 53.

Production code: 360 lines added, 150 deleted.
