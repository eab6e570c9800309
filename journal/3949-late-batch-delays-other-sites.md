# One site's late batches delayed the other sites' writes

**Found by** a model tester, on real processes. It is a regression of [3774](3774-forwarded-batch-behind-cut-link.md). One site's backlog of 1.8 s delayed another site's writes to that shard by as much.

**Cause.** A leader had one queue of forwarded batches for each shard, whose head could await its query.

**Fix.** Each sender has its own queue for a shard. Batches through different nodes never had an order.

**Test.** `ForwardedProduceTest.shouldStoreBatchOfOtherNodeWhileLateBatchAwaitsItsQuery` failed before the fix.
The tester's script then showed 142 to 155 writes in each 8 s, where it had shown 12 to 19, in one run.
