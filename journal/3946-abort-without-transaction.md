# An abort after a lost AddPartitionsToTxn stopped its producer

**Found by** model testers, on real processes ([3217](3217-open-leads.md)). After a pause or a kill, librdkafka's `abort_transaction` failed with a fatal `INVALID_TXN_STATE`, on Kafka too.

**Cause.** The client aborts because its unanswered AddPartitionsToTxn may have begun a transaction. If it has not, the coordinator has none to end.

**Fix.** The abort succeeds if the producer's epoch has had no transaction. It already did after an aborted one. No state changes.

**Left** (`abort-after-commit-is-fatal`). After a committed transaction, the same EndTxn can come from a client that has missed the commit's response and gives that transaction up. Success would tell it that committed records were aborted.
Before KIP-890 nothing in the request names the transaction, and the lost request took its connection with it. An error that librdkafka survives by raising its epoch gives the same wrong answer. So the refusal stays, as the protocol prescribes.

**Test.** `TransactionFailoverTest.shouldAcceptAbortWithoutTransactionUnlessItMayReferToCommittedOne` failed before the fix.
