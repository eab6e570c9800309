# `accept-loss` reported success while shards still waited

**Found by** the second tester of the operator's tools (a model). For each of two lost nodes, the command said "Nothing waits".

**Cause.** Either node's vote would have ended the election, so the shard waited for neither alone.

**Fix.** The command now fails, and says which nodes to name together.

**Test.** `DataLossRoutesTest` covers the new check.
