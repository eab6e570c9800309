# A restore to just before a deletion replayed the whole stream

**Found** by a model tester. Devices got commands from before their SUBSCRIBE.

**Cause.** A session shard's backup had seen the deletion, and the controller's had not. A stream with subscribers and no cursors passes for a new one.

**Fix.** A [cut](2700-restore-one-cut.md) excludes that. After a restore without a cut, such a stream is read from the end of its gap.
If it was in fact new, all its records are newer than the restored time.

**Left open.** With `--latest`, or backups from before cluster version 4, a backlog that the deletion has removed is in no backup.

**Test.** `SessionRestoreTest.shouldNotReplayStreamThatWasDeletedAfterRestoredTime`.
