# After a full restart, a will is published before its session ends

**Found by** the tester (a model) of [the heartbeats](1600-shard-outage-counts-toward-expiry.md). With an expiry of 60 s, a will delay of 3,000 s and a downtime of 28 s, wills arrived after 88 s,
and sessions resumed until 127 s. Before the heartbeats, the times were 82 s and 126 s. Upgrades from both releases showed it too.

**Cause.** The will ages by the delivery reference and the measured outages. The session ages by the session reference, whose downtime is up to a minute longer.
After an upgrade there is no earlier heartbeat, so the will counts the whole downtime.

**Open** as `restart-publishes-will-early`. Time ran out, and no fix was tried. Until its own delay has passed, the will could wait for `hasExpired`.

**Test.** `OutageExpiryTest.shouldNotPublishWillBeforeSessionEndsAfterDowntime` is expected to fail.
