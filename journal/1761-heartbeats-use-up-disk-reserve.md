# Heartbeats used up the sessions' disk reserve

**Found by** the tester (a model) of [the heartbeats](1600-shard-outage-counts-toward-expiry.md). With disks below `min_free_bytes`, 1/256 of the default reserve and no active client,
all session shards refused writes after about 2 minutes, and 0 of 10 devices resumed. By extrapolation, the default reserve would have lasted 1.7 days.

**Cause.** A shard with an offline session logged 56 bytes per second, also into the reserve.

**Fix.** If the leader or a responsive follower is on its reserve, the leader logs a last heartbeat and `SuspendHeartbeats`. The time until the next heartbeat counts as available,
so sessions still expire and release their records. Earlier outages stay excluded.

**Tests.** `OutageExpiryTest.shouldSuspendHeartbeatsButNotExpiryOnDiskReserve` fails without the fix. `CommitTest.shouldReportUseOfDiskReserveByAnyReplica` covers the detection.

**Cost.** A new operation. An outage that begins on the reserve is not measured, so it only defers an expiry by up to 15 s. So does a change of leader, for sessions that were offline before heartbeats resumed.

**Open** as `unmeasured-outage-counts-toward-expiry`: that outage. `shouldExcludeOutageOnDiskReserve` is expected to fail.
