# A slow link between sites made the leader refuse every forwarded batch

**Found by** a model tester, on real processes. It is a regression of [3774](3774-forwarded-batch-behind-cut-link.md). Producers without idempotence sent 50 MB over a link of 20 Mbit/s, and none of 5,000 records was acknowledged in 60 s.

**Cause.** The answer to a late batch's query waited behind the other batches. After 3 s the leader refused the batch, and its retry joined the backlog.

**Rule.** Only a silent sender counts as one whose client has gone.

**Fix.** The sender answers in both lanes, so the answer passes a backlog in either. While its batches or answers still arrive, the leader repeats the query instead of refusing.
An answer carries its send time, and one that has taken over 3 s admits no batch.

**Cost.** One more small message for each late batch, and a component of `ClientStatus` in cluster version 6.

**Test.** `ForwardedProduceTest.shouldStoreBacklogThatOutlastsTimeoutOfClientQuery` failed before the fix. No test fills both lanes.
The tester's script then had all 5,000 records acknowledged in 21 s and in order, as before the regression, in one run.
