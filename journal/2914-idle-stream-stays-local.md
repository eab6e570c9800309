# The uploaded records of an idle stream stayed on the disks

**Found** by a model tester: 100 s after their upload, with a local retention of 1 s.

**Cause.** A segment leaves only if all its entries are uploaded. The entry that records an upload follows the records in their segment, and no upload starts without a new record.

**Fix.** When only such entries keep an expired segment, the leader uploads them as a range without records. Each replica starts a new segment for the index of that range.

Starting a segment for every index (reasoned) would give a slow shard one per minute.

**Cost.** One small object per shard that stays idle for its local retention. It needs cluster version 4. A follower whose segments differ from the leader's can still keep one, until it leads or the next record comes.

**Test.** `TieringDeletionTest.shouldEvictLastRecordsOfIdleShard`.
