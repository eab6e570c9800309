# A brief outage during a drain moved replicas out of their site

**Found by** a model tester: after a restart of the destination, 12 to 24 shards were in two sites, and one site acknowledged alone.

**Cause.** A drain took the best live destination, so a node that was dead for a second sent every waiting shard to another site. Nothing corrected that until the drain had ended.

**Fix.** No drain or added replica puts two replicas into one rack if a dead node's return would avoid that. Shards that already lack a rack move back while the drain runs.
The last node of a rack can still be drained, because waiting would never end.

**Cost.** The drain waits until the dead node returns, or is drained or removed. `onelog node wait` says so.

**Test.** `SitePlacementTest`.
