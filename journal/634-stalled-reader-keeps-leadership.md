# A node whose reads hung kept its shards while another node was down

**Found by** the tester of the operator's tools (a model). With node 0's reads blocked, node 2 was killed. Node 0 won some of its shards, and a consumer could not read those.

**Cause.** Such a leader resigned only if two followers were in sync, as one whose writes hang must. It still acknowledges writes, so one suffices.

**Fix.** A leader with a stalled read hands over to any follower that is in sync and has none. An election can still pick it, for about a second.

**Test.** `LeaderProgressTest.shouldHandOverToOnlyLiveFollowerWhileReadIsStalled`.
