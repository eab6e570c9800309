# An outage before a shard's first heartbeat makes a later outage count

**Found by** the tester (a model) of [the heartbeats](1600-shard-outage-counts-toward-expiry.md). A shard's first offline devices disconnected during a storage outage, and a second outage followed.
Sessions with an expiry of 40 s ended after 67 s instead of 87 s.

**Cause.** No outage is recorded before the first heartbeat. `SessionDeadlines` assumes that a session's extension covers recorded outages, and subtracts it from the second one.

**Open** as `unmeasured-outage-counts-toward-expiry`. Time ran out, and no fix was tried. The code before the heartbeats had the bug too.

**Test.** `OutageExpiryTest.shouldExcludeSecondOutageIfFirstPrecedesHeartbeats` is expected to fail.
