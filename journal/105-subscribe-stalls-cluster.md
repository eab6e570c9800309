# One SUBSCRIBE stalled every node

**Found by** the tester of delivery (a model). A SUBSCRIBE with 1,000 filters over 144 shards with retained messages blocked each node for
8 to 16 s, and caused an election in every shard.

**Cause.** Each filter copied the start offsets and the scans of every cursor, so the work was filters x filters x shards. UNSUBSCRIBE
and each step of a scan did the same.

**Fix.** A cursor's maps are changed in place, and its charge is computed without a pass over them.

**Cost.** A pending retained scan is charged 136 bytes instead of 56. The remaining work of filters x shards is still one task, so a session is limited to
524,288 scans and start offsets. A filter beyond that gets `Quota exceeded` until earlier ones have had their retained messages.

**Test.** `WideSubscriptionTest.shouldAllocateInProportionToFiltersTimesShards`.
