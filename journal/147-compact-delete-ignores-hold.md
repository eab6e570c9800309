# Compaction removed records that a group held

**Found by** the tester of the Kafka front end (a model). With `compact,delete`, a protected group at offset 10 lost 2,990 records with
unique keys, and nothing counted them.

**Cause.** A pass replaced the chunks as soon as it ended. Holds limited only the log start, so a position among the chunks held nothing
there.

**Fix.** A pass's result (state change 22) is served only after the next advance of the log start, which needs every holder to be past the
chunks, and a controller barrier. That advance also counts the removed records for groups that do not hold them. Not running passes under a
hold would have been simpler, but a release could then not free a full disk, since a pass needs space.

**Test.** `CompactionRemovalTest.shouldKeepEveryRecordForGroupAmongCompactedRecords` and `shouldCountCompactedRecordsThatExpireUnread`.

**Cost and limits.** A compacted shard keeps two chunk indexes in memory and in its snapshot. The count of unread removals is an upper
bound.
