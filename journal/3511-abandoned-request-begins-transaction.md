# An abandoned AddPartitionsToTxn began a transaction that fenced its producer

**Found by** a model tester, on real processes: 3 to 5 of 12 idle producers failed fatally after a node's pause.

**Cause.** The resumed node executed the request of a closed connection. The producer knew nothing of that transaction, whose timeout raised its epoch.

**Fix.** AddPartitionsToTxn and AddOffsetsToTxn pass [the same check](3510-resumed-node-stages-aborted-offsets.md) as the writes of such a transaction.

**Cost.** After 1 s of silence on its connection, such a request waits for a round trip to the client.

**Test.** `SameEpochTransactionTest.shouldBeginNoTransactionForClosedConnection` failed before the fix. The tester's script then showed 0 of 12, in one run.
