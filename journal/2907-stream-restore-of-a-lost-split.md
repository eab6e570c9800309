# A stream restore revived a split that an earlier restore had lost

**Found** by a model tester. The stream returned with two shards instead of one, an old retention, and 8 of 20 retained messages.

**Cause.** The head with the most shards counted as the latest, and the lost child's backup stays in the store.

**Fix.** `StreamBackups` orders heads by owner generation and time. It drops a shard's head if a later one of its parent lacks that split. A shard without a backup of this history gets an unused directory.
Time alone would not do: a parent whose metadata lags can write the latest head.

**Test.** `StreamRestoreTest.shouldIgnoreShardThatEarlierRestoreHasLost`.
