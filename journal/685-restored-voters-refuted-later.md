# Restored voters were refuted at their next restart

**Found by** the tester of the recovery fixes (a model). Three dedicated voters were restored beside newer storage nodes, and the cluster was healthy.
A restarted voter then gave up its log, and after a graceful restart of all nodes the cluster stayed down and asked for `accept-loss`.

**Cause.** The voters registered before a storage node [requested the skip](341-lost-move-deletes-replicas.md), so their generations stayed below
those of their lost runs. Every witness kept the lost generations, and refuted the intact directories with them.

**Fix.** The metadata publishes the incarnation that each skip has retired, and a registered node lifts its generation to it. Lifting it to a generation
that a witness announces would erase the evidence of the restore before the skip.

**Test.** `LostCommitTest.shouldKeepVoteOfRestoredVoterAtItsNextRestart` fails without the fix.
