# One JoinGroup stalled each coordinator in turn

**Found by** the tester of the clients (a model). A subscription whose owned partitions repeated one topic 6,000 times stalled a node's main loop, and its retry the next node's. No publish was acknowledged.

**Cause.** The subscription is opaque bytes within the request, so `RepeatedKeyCheck` did not see it. `ClassicSubscriptions` decoded it into the codec's hash table, which takes cubic time for equal keys.
Assignments had the same path.

**Fix.** Both are decoded with the codec's schemas, into arrays. The first attempt threw for version 0, which has no owned partitions; `CoordinatorLimitsTest` showed that.

**Test.** `ClassicSubscriptionsTest`, whose assignment case timed out without the fix.
