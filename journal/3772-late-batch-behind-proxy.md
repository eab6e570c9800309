# A late batch behind a proxy joined the next transaction

This is the fix that [3536](3536-four-orders-that-stay-open.md#late-close-joins-transaction) left to try, for one of its two orders.

**Cause.** Before KIP-890 the late batch has the current epoch, and can have the next sequence. A proxy hides the close of its connection.

**Fix.** A request carries the silence that preceded it on its connection, until a response has been written there. If the producer's open transaction began in this shard during that silence, it began on another connection.
The batch then gets `NOT_ENOUGH_REPLICAS`, and only a client that still waits repeats it. The transaction's start is in the log, so this holds after a failover, and the silence travels with a forwarded batch.

3536 proposed an order of connections, which would refuse a pooled connection for good. Here the response ends the silence, so the retry passes. A producer that keeps one connection is never refused.

**Cost.** One retry if a producer's transaction, other than its first in the shard, continues on a connection that was idle at its start, as after a failover. A component of `TransactionalWrite` in cluster version 6.

**Still open** (`late-close-joins-transaction`). The late batch comes first, and the producer continues with the sequence after it. That equals a first batch followed by a reconnect, which must commit.
It needs a client that keeps an unanswered batch's sequence across an abort. One that reuses the sequence is [refused](3001-late-batch-joins-next-transaction.md).

**Tests.** `SameEpochTransactionTest.shouldDiscardBatchOfConnectionWhoseCloseProxyHides` and `shouldContinueTransactionOnSilentConnectionIfClientRepeatsBatch` failed before the fix.
`shouldDiscardBatchThatBeginsTransactionBehindProxy` is the expected failure. No real proxy was used.
