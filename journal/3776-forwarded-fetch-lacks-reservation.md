# Consumers of forwarded large batches evicted each other

**Found by** the author of [3009](3009-large-batch-fetches-evict-each-other.md) (a model), and reproduced in the simulated runtime: a node without a replica closed the connections of consumers that were receiving.

**Cause.** A forwarded response went to the client's socket without a reservation.

**Fix.** `ForwardedFetch` applies the rule of local reads. Without a reservation it drops the batch, and fetches it again at the connection's turn or the request's deadline.

**Cost.** While memory is short, a large batch crosses the link once more for each request that waits. The node still receives it whole, within the bound of the transport's queue.

**Test.** `LargeBatchFetchTest.shouldSendForwardedBatchToEachConsumerInTurn` failed before the fix.
