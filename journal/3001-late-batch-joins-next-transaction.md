# A late batch of an aborted transaction was committed with the next one

**Found by** a model tester. TCP retransmitted the Produce of a connection that librdkafka had closed, after the abort and before the next transaction's batch.

**Cause.** Before KIP-890 the late batch has the current epoch and the next sequence. The live batch then reused that sequence, and the shard appended it too.

**Fix.** There are several checks, because none covers all cases.

- A node discards such a Produce or TxnOffsetCommit if the client has closed its connection. After 1 s of silence it asks the client's host with `ClientLivenessProbe`, because the close may still be on its way.
  A site port also checks that before it forwards a waiting batch.
- A shard refuses a batch that has waited for its coordinator across a marker.
- A shard refuses other records for a sequence of the open transaction, so a transaction with a late batch cannot commit. That also holds behind a proxy.
  If the late batch comes second, its successor may have the next sequence, and so must be sent twice.

**Tests.** `SameEpochTransactionTest.shouldDiscardBatchOfClosedConnection`, `shouldDiscardOffsetsOfClosedConnection`, `shouldRefuseBatchWhoseSequenceLateBatchHasTaken` and `shouldRefuseLateBatchThatFollowsRefusedOne`;
`TransactionFailoverTest.shouldNotForwardBatchAfterItsClientHasClosed`; `TransactionalProducerMemoryTest.shouldRefuseBatchThatAwaitedCoordinatorAcrossMarker`.

**Cost.** One system call for each such request, and a round trip plus the client's delayed ACK after a silence. A KafkaJS transaction that goes on after an unanswered send fails, and must be aborted.

**Still open** (`late-close-joins-transaction`). Behind a proxy that hides the close, a late write whose sequence nobody reuses equals a live one.

**Rejected.** Refusing the first batch after each abort retriably would cover that. It would make retries part of plain use, and those of KafkaJS [drop records](322-kafkajs-retry-drops-records.md).
