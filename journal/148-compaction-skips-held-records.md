# A reader of compacted records skipped held records

**Found by** the tester of the Kafka front end (a model). A group at offset 1 never got 5,251 of the 6,001 records that were written after
its commit.

**Cause.** `CompactedRecords` served a whole chunk although it reached beyond the log start, and continued after the last chunk at the end
of the pass.

**Fix.** It cuts a chunk at the log start, and continues there. Searches by time use the same reads.

**Test.** `CompactionRemovalTest.shouldContinueAtLogStartWithinChunk` and `shouldKeepEveryRecordForGroupAmongCompactedRecords`.
