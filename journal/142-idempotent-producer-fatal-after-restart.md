# A transient sequence gap stopped librdkafka producers

**Found by** the tester of the operator's tools (a model). After a power loss of all nodes, 2 to 4 of 16 idempotent producers stopped with a
fatal error.

**Cause.** A starting node refused batch N, held N+1 until it led the shard, and answered it with `OUT_OF_ORDER_SEQUENCE_NUMBER`. That error
is fatal in librdkafka for a batch that may have been stored.

**Fix.** The [retriable error for a recent gap](141-idempotent-duplicates.md).

**Test.** `IdempotentProduceTest.shouldRefuseGapRetriablyUntilRetryFillsIt`.
