# A leader that was catching up in other shards admitted too many sessions

**Found by** reasoning (a model), as the remainder of [1412](1412-lagging-leaders-exceed-share.md).

**Cause.** A leader takes the use of its pool from its node's replicas. One that is empty or behind counts as small, so each leader could fill the whole share with its own shards.

**Fix.** A session shard's account is *current* while its node leads it, or is in its in-sync set and has applied the log since its last restore. Client ids are hashed, so admission counts
every other shard of the pool as large as the current ones are on average. Growth that an existing session needs is exempt.

**Cost.** While a node catches up, a current shard that is far larger than the others makes it refuse new sessions early. A lagging shard that is far larger is still underestimated,
and the excess is at most the current shards' equal parts. The budgets of stream shards have no such estimate, because their shards are not of equal size.

**Test.** `IsolationKnownIssuesTest`. It was not run on real processes.
