# After an abort, franz-go's next commits failed

**Found by** a model tester: 2 of 6 processors of franz-go 1.18.1 failed 10 to 17 of 20 commits. It came with [the check of late offsets](3010-late-offsets-on-open-connection.md).

**Cause.** That check asks for a repetition with `UNKNOWN_TOPIC_OR_PARTITION`, the only error that KafkaJS retries. franz-go takes it as fatal.

**Fix.** TxnOffsetCommit versions above 1, which KafkaJS does not send, get `COORDINATOR_LOAD_IN_PROGRESS`.

**Test.** `TransactionErrorsTest`. `SameEpochTransactionTest` now expects that error for its version.
