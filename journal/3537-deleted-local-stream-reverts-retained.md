# A restore of a deleted local stream reverted its retained messages

**Found by** a model tester, on real processes: a stream with `remote_storage=false` came back from its deletion with 39 of 39 retained messages at an older value, and with one that had been cleared.

**Cause.** The [last backup](3504-deleted-stream-lacks-last-records.md) was written only for a stream whose records go to the store. The backups of a local stream have no records, but they have its state, and a restore uses them.

**Rule.** A shard that has periodic backups has a last one, whatever they contain.

**Fix.** `LeaderUploads.needsLastBackup` no longer tests `isContentBackedUp`. Its other callers only decide what a backup or a cut contains.

**Cost.** A deleted local stream frees its disk space only after that backup, like any other, so not while the store is down, unless a disk is full.

**Tests.** `StreamRestoreTest.shouldRestoreLastRetainedMessageOfLocalStream` failed before the fix. The tester's script now finds 0 of 39 reverted, and the cleared one absent (one run).
