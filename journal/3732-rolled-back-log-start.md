# Readers waited for ever at objects that a lost history had deleted

**Found by** the design of [the collection](2301-object-collection.md#left-open). It needs no rare fault: copies of the disks that are older than an expiry are enough.
On real processes, a consumer of a cluster that was restored from such copies got no record, not even a new one, and health showed `objects_missing`.

**Cause.** The rolled-back index listed objects that had expired since. Readers wait at a missing object, because it may return, and a rolled-back group holds retention there.

**Rule.** An expiry is a fact in the store, which outlasts every rollback of the logs.

**Fix.** Before it deletes expired objects, a leader writes their end offset as a key under the stream's backups. A leader that misses objects at or below that offset advances its log start past them, as DeleteRecords does, so the records count as deleted unread.
It stops at its local start, since the records on its disk are readable. A wrong or emptied store has no such key, which answers the objection of 2301.

| Other option, not built | Why not |
|---|---|
| Use the start offset in the lost history's last head | The first new backup replaces that head, possibly before the disks drop the affected records. |
| Advance to the marker at once | It would discard records that the copies still hold, which may be why they were restored. |

**Cost.** One verified write and one deletion per collection that finds expired objects. Readers wait until the leader's first collection, up to 10 minutes.

**Remains.** Objects that an earlier build has deleted have no marker, and neither have those of a stream whose deletion and collection were both rolled back. Health names them, and an operator deletes the records, as before.

**Tests.** `RestoreAfterChangeTest.shouldPassRecordsWhoseObjectsAbandonedHistoryHasDeleted` failed before the fix. `shouldKeepRecordsOfMissingObjectThatHasNotExpired` checks the other direction. On real processes the consumer now reaches the new record, and health is clear.

**This fix is undone**: see [entry 3871](3871-stale-expiry-deletes-new-records.md).
