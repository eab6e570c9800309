# A producer that was fenced during the search for its retry's original got UNKNOWN_PRODUCER_ID

**Found by** the simulator, in 1 of 1,000 seeds. It came with [the rule that no retry matches an aborted batch](3000-batch-matches-aborted-batch.md).

**Cause.** The transaction timed out while the shard searched its log. The original had then been aborted, and the answer ignored that the marker had also raised the epoch.

**Fix.** That answer is `INVALID_PRODUCER_EPOCH`, as it is for a batch that arrives a moment later.

**Test.** None of its own. The seed failed without the fix, and passes with it.
