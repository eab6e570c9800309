# The leadership kept returning to a node whose reads hung

**Found by** a tester of the fixes to hangs (a model). With one node's reads blocked, a shard had 27 elections in 100 s, and 11 of 19 new consumers read nothing within 5 s.

**Cause.** The node [resigned](235-leader-with-stalled-disk.md), but its writes worked. As the preferred replica it got the leadership back.

**Fix.** `AckFrame` reports a stalled read, and a leader hands over to such a follower only if a move replaces it. 0 of 24 consumers then failed.
Health does not report the stalled read.

**Test.** `LeaderProgressTest.shouldReturnLeadershipOnlyAfterStalledReadEnds`.
