# An expiry marker of a lost history deleted new records

**Found by** a model that tested [the markers](3732-rolled-back-log-start.md) on real processes, before any release had them. Copies of the disks rolled a log's end back below the marker, and new records reused those offsets.
One of their objects was then absent for 10 s, and the leader deleted 1,277 of 1,500 acknowledged records.

**Cause.** The marker held only an offset, which names no history.

**Rule.** A leader passes missing objects only on evidence about an object of its own index.

**Fix.** The marker is the whole name of the last expired range. A leader passes objects only up to a missing one with exactly that name.

| Other option, not built | Why not |
|---|---|
| Lower the marker before a leadership's first upload | A build without markers uploads too, after a rollback of the upgrade. |
| Pass only a prefix of missing objects | The first new object is such a prefix. |
| One marker for each deleted object | Nothing could ever delete them, since a copy may be of any age. |

**Remains** (`rollback-lists-deleted-objects`). If the lost history has deleted objects beyond the restored index, readers wait until an operator deletes the records, as before the markers.

**Tests.** `RestoreAfterChangeTest.shouldKeepNewRecordsAtOffsetsThatAbandonedHistoryHasDeleted` failed before the fix. `shouldPassDeletedObjectsIfAbandonedHistoryHasDeletedLaterOnesToo` is the expected failure.
