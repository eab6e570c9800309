# A joining voter was never admitted after one late reply

**Found.** The tester of the cluster (a model) slowed the syncs of an erased node. It was still out 90 s after the fault.

**Cause.** `VoterAppender` raised the match index only on the reply to an append. After a timeout the follower already held every entry, so
an idle controller never sent another.

**Fix.** The reply to a heartbeat raises the match index up to the follower's commit index, which is both durable and equal to the leader's
log.

**Test.** `VoterProgressTest.shouldAdmitVoterWhoseResponseToLastAppendWasLate`.
