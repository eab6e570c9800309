# `can-stop` counted a voter whose disk hung

**Found by** the second tester of the fixes (a model). With a follower's syncs blocked for 20 s in an idle cluster, the command approved the stop of another voter.

**Cause.** A voter counts as lagging 10 s after the first entry that it misses, and that entry was the command's own barrier.

**Fix.** The command counts only voters that apply the barrier within 3 s. `/health/stoppable` needs no credentials, so it still writes nothing.
Neither writes to the shard logs of an idle node.

**Test.** `NodeConditionsTest`.
