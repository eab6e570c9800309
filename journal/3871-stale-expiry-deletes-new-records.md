# An expiry marker of a lost history deleted new records

**Found by** a model that tested [the markers](3732-rolled-back-log-start.md) on real processes, before any release had them. Copies of the disks rolled a log's end back below the marker, and new records reused those offsets.
One of their objects was then absent for 10 s, and the leader deleted 1,277 of 1,500 acknowledged records.

**Cause.** The marker held only an offset, which names no history.

**Rule.** A leader passes missing objects only on evidence about an object of its own index.

**Attempt** (the commit "Name the expired object in its marker"). The marker is the whole name of the last expired range. A leader passes objects only up to a missing one with exactly that name.

| Other option, not built | Why not |
|---|---|
| Lower the marker before a leadership's first upload | A build without markers uploads too, after a rollback of the upgrade. |
| Pass only a prefix of missing objects | The first new object is such a prefix. |
| One marker for each deleted object | Nothing could ever delete them, since a copy may be of any age. |

The tester's script then lost none of the 1,500, in one run. But the same tester found two more regressions:

- A full MinIO refused the marker, so no expired object was ever deleted.
- A rebuilt leader advanced the log start to its own first record, and both followers deleted their only copies of 2,000 records.

**The markers are undone**, because the old bug only makes readers wait until an operator acts.

## Still open

- `rollback-lists-deleted-objects`, with an expected failure in `RestoreAfterChangeTest`. `shouldKeepNewRecordsAtOffsetsThatAbandonedHistoryHasDeleted` there guards a later attempt.
- Older than the markers: restored copies evict by their rolled-back index, and so drop records whose objects are gone. That lost 2,000 of 2,000 records, which the lost history had deleted. [Entry 3983](3983-restored-copies-evict-only-records.md) fixes that for the local retention.
