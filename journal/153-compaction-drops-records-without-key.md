# Switching compaction on removed records without a key

**Found by** a reader of the documentation (a model). It was documented that only the last of them stayed.

**Cause.** The null key was hashed like any other.

**Fix.** A record without a key is never superseded, and is no tombstone. With `compact,delete` it still expires.

**Test.** `CompactionRemovalTest.shouldKeepExistingRecordsWithoutKey`.
