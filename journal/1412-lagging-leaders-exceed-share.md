# Lagging leaders exceed the share for sessions

**Found by** a review of the journal and the documents (a model). While commits wait, the leaders together admit more sessions than the share holds.

**Cause.** A leader does not see the sessions that other leaders have admitted and not yet replicated to its node.

**Fix.** A leader admits at most its shard's equal part of the free memory ahead of a commit. Further requests wait for that commit, and are not refused. See [2742](2742-shared-budgets-by-principal.md).

**Remains.** A node that is catching up in other shards also misses their committed growth.

**Test.** `IsolationKnownIssuesTest`.
