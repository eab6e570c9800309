# Full followers kept uploaded segments, and stopped all writes

**Found by** a model tester, on real processes without a fault: two smaller disks filled with the open segments of shards that the third node led.

**Cause.** An open segment can leave only after [an upload without records](2914-idle-stream-stays-local.md), and only the leader's own eviction asked for one. Each of the two uploads also waited for `upload_interval`, while the shard refused writes.

**Fix.** The leader makes that upload whenever any replica's disk is full, once per end offset. A shard that refuses writes while a disk is full uploads at once.
A shard that still takes writes keeps the interval, or one full follower would make it upload without a pause.

**Cost.** While a disk is full, a shard that writes less often than once a minute uploads up to twice as many objects.

**Test.** `TieringFaultsTest.shouldEvictOpenSegmentsOfFullFollowers` failed before the fix. The shorter wait has no test of its own. In the tester's script, the longest pause fell from over 240 s to 12 s (one run).
