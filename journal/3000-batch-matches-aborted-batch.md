# A committed batch was dropped as the retry of an aborted one

**Found by** a model tester. A librdkafka producer lost a response, aborted, and wrote the same record again. The commit was acknowledged, and one of its two topics lacked the record.

**Cause.** Before KIP-890 an abort keeps the epoch, and librdkafka takes back the sequences of the batches that it purges. The shard matched the new batch with the aborted one.

**Fix.** A transactional batch never repeats one that may be aborted, whether that is listed, pinned or found in the log. If it reuses the last batch's sequences, it is stored after five attempts and 10 s,
which a late copy of the aborted batch does not make. Any other used sequence gets `UNKNOWN_PRODUCER_ID`, on which librdkafka aborts and raises its epoch. A log search that fails gives that too, because clients take
`DUPLICATE_SEQUENCE_NUMBER` for success. A copy of a committed batch is still answered as a duplicate.

**Tests.** `SameEpochTransactionTest.shouldStoreBatchThatEqualsLastAbortedOne`, `shouldRefuseBatchThatEqualsEarlierAbortedOne` and `shouldNotStoreLateCopyOfEndedBatch`.

**Cost.** Such a transaction waits 10 s. No format changes.

**Rejected.** Storing the batch at once would commit late copies. `OUT_OF_ORDER_SEQUENCE_NUMBER` is fatal to librdkafka for its next expected sequence. Always refusing would block KafkaJS, which never raises its epoch.
