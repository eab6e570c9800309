# A stream that was once compacted never uploaded

**Found** by a model tester. After the policy became `delete`, all records stayed on the disks, and each backup was a full copy.

**Cause.** A shard was not tiered while any chunk was served, which lasts until retention passes the compacted records.

**Fix.** Only the current policy decides. Chunks follow the record at the log start, so the first ranges hold them, and they are read by index from either tier.

**Test.** `RestoreAfterChangeTest.shouldUploadStreamThatIsNoLongerCompacted`.
