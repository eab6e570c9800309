# A late retry succeeded without an offset

**Found by** a tester of idempotent producers (a model). Default Java and librdkafka producers got offset -1 for a few records after a
failover.

**Cause.** A batch was committed by a leader that never answered. The client sent five or more later batches to the next leader before its
retry, which then got `DUPLICATE_SEQUENCE_NUMBER`.

**Fix.** When a batch of a former leader leaves its producer's last five, the leader logs it in `PinnedBatches` (state change 33), where it
stays until it is five minutes old. It is replicated because the leadership soon returns to the preferred node.

**Test.** `IdempotentProduceTest.shouldReturnOriginalOffsetOfBatchThatWasInFlightToFormerLeader`.

**Cost and limits.** 160 bytes per pinned batch, from the producers' budget. Nothing is pinned once that is a quarter full.

## Retries of batches that are not pinned

**Fix.** `OriginalBatchSearch` reads the log backward from the producer's oldest remembered batch. It compares the records' hash, so other records
under an old sequence now get `OUT_OF_ORDER_SEQUENCE_NUMBER`, where they were acknowledged and dropped. Only a retry whose original is deleted or unreadable
still gets `DUPLICATE_SEQUENCE_NUMBER`.

**Test.** `shouldReturnOriginalOffsetOfLateRetryIfProducerTableIsQuarterFull` and `shouldSearchLogForOriginalUntilItIsDeleted`.
