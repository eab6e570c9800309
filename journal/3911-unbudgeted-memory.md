# Four users of memory that no budget counted

**Found by** a tester (a model) who read the code.

| Site | Cause | Fix | Test |
|---|---|---|---|
| `OfflineExpirer` | A pass started one search per cursor, and kept a set entry and an expiry for each. A cursor is charged 8 bytes. | Searches and expiries each get 5% of the shard's equal part. A session has at most four hashes of swept cursors. | `OfflineExpiryMemoryTest` |
| `KeyIndexer` | Each loop held the keys of 16 files of 131,072 records, whatever the heap. | Below a heap of 1.6 GiB, the default of `tiering.keys.range_key_count` follows `storage_caches`, down to 8,192. | `ResourceBudgetTest` |
| `PendingRestores` | Each loop loaded eight snapshots at once. | It loads one session shard at a time. | `RestoreMemoryTest` |
| `ShardBackupWriter` | Each loop may hold several copies of a snapshot. | A node backs up one snapshot at a time of those above 2% of the heap. | Only the run below |

**The searches.** The pass waits for a source's searches while they make progress. It skips a source that has ended none for `request_timeout`, and a later pass sweeps those cursors.
Each source may always have eight searches, and none gets over half of the limit, so a stalled one does not stop the others.

**The backups** were shown on real processes: three nodes with `-Xmx256m`, a file store, an upload interval of 1 s, and 2,685 sessions with incompressible wills of 30 KB, which fill their share.
With five session shards, and so snapshots of 16 MB, a node exited with `OutOfMemoryError` within 12 s. With the fix none did, nor in the 15 s after one was killed. With the default of 48 shards, the old build survived too.
Each is one run. A single backup still holds up to six copies of its snapshot for a moment.

**Cost.** Large backups of different loops wait up to a second for each other, and have no fair order. Expiries beyond the allowance are read again in each pass. A cursor that moves causes a search for a quarter of its session's cursors. Small heaps get smaller index files.
