# A corrected backward step erases a shard's outages

**Found by** the tester (a model) of [the heartbeats](1600-shard-outage-counts-toward-expiry.md). After a storage outage of 28 s, all clocks were 1 hour behind for 12 s.
Sessions with an expiry of 55 s ended after 56 s, and after 81 s without the step.

**Cause.** `OutageHistory` permanently drops the outages that are later than a heartbeat.

**Open** as `unmeasured-outage-counts-toward-expiry`. Time ran out, and no fix was tried. The code before the heartbeats gave the same result.

**Test.** `OutageExpiryTest.shouldExcludeOutageDespiteCorrectedBackwardStep` is expected to fail.
