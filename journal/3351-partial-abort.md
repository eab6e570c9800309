# An operator's abort ended a transaction in one partition only

**Found** by a model that listed the documented exceptions as bugs. After `kafka-transactions.sh abort` in one partition, the producer's commit succeeded, and consumers got the records of the other partitions only.

**Cause.** WriteTxnMarkers appended an abort marker without the coordinator, as Kafka does.

**Fix.** Only a coordinator decides a transaction. The handler reads the open transaction's id and number from the shard, and sends `AbortTransaction`, as `onelog transaction abort` does.
It appends the marker only after that decision, so that its response still follows the marker. A decision to commit gives `INVALID_TXN_STATE`.
So does a transaction that its coordinator has lost: `OrphanDetector` aborts that one within seconds, without an operator.

**Tests.** `PartitionTransactionTest.shouldAbortWholeTransactionForMarkerOfOnePartition` failed before the fix. `shouldKeepTransactionAtomicIfAbortOverlapsCommit` varies the order of the two requests.

**Cost.** The abort needs its coordinator's shard, and fences the producer. No format changes. A transaction that was torn earlier stays so.
