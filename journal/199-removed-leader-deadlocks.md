# Removing the controller's leader deadlocked its voter

**Found by** the tester of the operator's tools (a model). After `voter remove` of the leader during offset commits, a `voter add` of that node never ended.

**Cause.** A Ratis leader that is removed closes its server while it holds the server's monitor, and waits for an append that needs that monitor.
The control thread waited for the same append.

**Fix.** The leader transfers the leadership to the follower that has answered last, which removes it. A plain step-down passed the module test,
but on real processes the same voter won over 50 elections in a row.

**Test.** `RatisConsensusLogTest.shouldOpenNewVoterAfterRemovalOfLeaderDuringAppends`, on the real Ratis.
