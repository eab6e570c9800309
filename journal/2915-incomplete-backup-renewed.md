# An idle shard renewed a backup that had lost an object

**Found** by a model tester, by reading. A restore then waited for that shard without end.

**Cause.** A shard without new entries writes only a new head.

**Fix.** The listing that follows each head must have the snapshot and all entries. Otherwise the backup counts as failed, and the next one is a full one. An object that is damaged but present is still not noticed.

**Test.** `RestoreAfterChangeTest.shouldReplaceBackupOfIdleShardThatHasLostObject`.
