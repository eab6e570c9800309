# Slow commits delay session expiry

**Found by** the tester (a model) of [the heartbeats](1600-shard-outage-counts-toward-expiry.md). With an expiry of 20 s and syncs of 1.3 s on all storage nodes, every CONNECT took under 5 s,
but the first session ended after 85 s. With syncs of 2.2 s, none had ended after 127 s.

**Cause.** A heartbeat waits for the commit of the previous one, so a commit of 2 s or more is an outage, of which only 1 s counts.

**Open** as `slow-commits-delay-expiry`. Time ran out, and no fix was tried. The heartbeats made it worse: before them, with syncs of 1.3 s, sessions ended after 25 to 58 s.
They stay, because without them an outage loses sessions.

**Test.** `OutageExpiryTest.shouldExpireSessionDespiteSlowCommits` is expected to fail.
