# `log export` omitted compacted records

**Found by:** the tester of the operator's tools (a model).

**Symptom:** The export of a compacted topic printed 1 of 501 records, and exited with 0.

**Cause:** Compaction keeps records in the state bytes of entries, which the offline commands did not read. Nor did they read
retained messages whose records are deleted, which only the snapshot holds.

**Fix:** `OfflineShard` restores the shard's state from its snapshot and log, and supplies both to `export`. `inspect --entries`
and `verify` use it for compacted records.

**Test:** `LogExportIT.shouldExportCompactedRecordsAndRetainedMessagesBelowFirstSegment`.
