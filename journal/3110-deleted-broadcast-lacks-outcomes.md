# A deleted stream's compacted broadcast had no outcomes

**Found by** a model tester. 36,814 of 40,000 deliveries had no event after the deletion.

**Cause.** The shard dropped its cursors at once. A queued range then became no backlog cursor, and nothing reported it.

**Fix.** The cursors of a reported stream stay while a queue has one of its records. Commands without a subscriber that a deletion leaves undecided are counted in a gap.

**Cost.** None.

**Test.** `FinalOutcomeTest.shouldReportCompactedBroadcastOfDeletedStream`. `shouldCountUnmatchedCommandOfDeletedStream`.
