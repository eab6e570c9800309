# Suspected losses of restores that need no new fix

A model checked these rows and leads of the release e9580596 against the code and its tests.

| Row or lead | Verdict | Evidence |
|---|---|---|
| `restore-tears-transactions`, and group offsets ahead of their output | Fixed by [the cut](2700-restore-one-cut.md) | `CutRestoreTest.shouldRestoreEachTransactionWithItsOffsetsOrNotAtAll` and `shouldRestoreNoOffsetWithoutItsOutputAndNoOutputWithoutItsInput`. `--latest` and an accepted loss give up committed entries by an operator's choice, and the manual says that this can tear a transaction. |
| `fenced-cluster-acknowledges` | No loss | What a fenced cluster acknowledges is on two of its disks, and stays there, because nothing is uploaded: `RestoreTest.shouldStopWritesAndDeletionsOfFencedCluster` reads all 200 such records. No fence can stop a cluster that does not reach the store, unless acknowledgments wait for the store ([2381](2381-store-as-witness.md)). So the procedure begins by stopping it. |
| `restore-reuses-offsets` | Refuted | The condition was misread as an hour. `OffsetGap` treats a negative age as 0, so with any clock the gap is at least 14.7 billion offsets per shard, which takes the fleet 41 days ([2700](2700-restore-one-cut.md#the-gaps-margin)). `RestoreTest.shouldKeepOffsetsAndNeverReuseLostOnes`. |
| `restore-loses-acknowledged-data` | A stated limit | It needs the loss of all disks, which is outside the fault model. Everything before the reported time is restored (`BackupChecker`), and that time stays under five minutes old (`RestorePointTest`). |
| `stream-restore-drops-state` | The two minutes are [fixed](3504-deleted-stream-lacks-last-records.md); the rest is stated | `StreamRestoreTest.shouldRestoreLastRecordsOfStreamThatHasJustBeenDeleted`. The deletion itself removes group offsets and queues, on an administrator's request. A message that was retained meanwhile is replaced, and its record stays in `mqtt`. |
| `forgotten-node-starts-late` | A stated limit of an accepted loss | The node keeps every log for export, and reports itself as diverged, although the other nodes do not list it: `LostCommitTest.shouldKeepLogsOfForgottenNodesThatStartLast`. The cluster has by then continued without commits that it cannot know of. |
| An idle shard's lost snapshot object | [Fixed](2915-incomplete-backup-renewed.md) | `RestoreAfterChangeTest.shouldReplaceBackupOfIdleShardThatHasLostObject`. An object that the store alters after its verification is still not noticed. |
| `DirectoryStore` omits a subtree if `stat` fails | [Fixed](2900-unordered-listings.md) | It uses `Files.readAttributes`, and passes over only `NoSuchFileException`. Checked by reading. |
| `RestorePlanner` does not retry the SDK's unchecked exceptions | [Fixed](2900-unordered-listings.md) | All four operations of `S3Store` convert them. `S3StoreTest.shouldReportConflictAsIoException`. |
