# The objects of shards that a restore has lost

**Found by** simulator seed 76 at 6bdd0cfd. `TieringChecker` reported that no log needs two ranges of a split's children.

**Cause.** A stream was split from 2 to 6 shards, and deleted in cluster version 4, which writes no last backups. It returned as of its previous backup,
[as documented](../docs/operations/recovery.md#restore-a-deleted-stream), with 2 shards. Shards 2 and 3 had each uploaded a range.

**The checker was wrong.** Objects with entries that a loss gave up [stay until they expire](../docs/internals/tiering.md#deletion), and these were minutes old, with a retention of 7 days.
The checker allowed such objects only in the directories of existing shards. It now also allows an object whose shard index the stream lacks, if its writer's epoch precedes a restore.

**Test.** Seed 76 fails without that change, and passes with it. The product is unchanged.

## Still open

`lost-shard-objects-never-expire`. Those objects also stay after they have expired: `ShardCollector` runs only on a shard's leader, and `DeletedStreamCollector` skips a stream that exists.
`StreamRestoreTest.shouldDeleteExpiredObjectsOfShardThatRestoreHasLost` is the expected failure. No record is lost, and no reader sees them.

No fix was built. The options were compared by reasoning:

| Option | Verdict |
|---|---|
| Delete the directory at the restore | The objects may be the only copy of what the restore gave up. |
| Expire them by offset | A lost shard has no log start, and a key has no time. |
| Have `DeletedStreamCollector` list each stream's directories, and expire those without a shard by age | Possible. It must exclude a shard that is being added to the same directory, and a cut that still lists the objects. |
