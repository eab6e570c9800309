# Restored copies evicted records whose objects were gone

**Found by** a model tester, on real processes. Copies of the disks were older than `local.retention.ms`, and the abandoned history had deleted their records.
Every replica evicted them within seconds of the restore: 2,000 of 2,000.

**Cause.** Eviction trusted a rolled-back index.

**Rule.** A replica that starts with records applies the local retention only after it has seen them in the store.

**Fix.** Before its first such eviction, it reads its first local record at or after the log start from the store. Objects expire in order, so the later ones exist too.
After a failure it keeps its segments, and tries again every 10 s. That ends once the object returns or the log start passes it.

**Cost.** One read of one block per replica and start. While that object is missing, the replica also keeps newer segments, until space is short.

**Test.** `RestoreAfterChangeTest.shouldKeepLocalRecordsWhoseObjectsAbandonedHistoryHasDeleted` failed before the fix.

## Still open

`large-copy-evicts-only-records`, with an expected failure in the same class. Eviction for space has no such check, because it must work while the store is down, and the reader reports an absent object like any other failure.
