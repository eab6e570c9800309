# A brief use of the disk reserve lets a rolling restart revive sessions

**Found by** the tester (a model) of [1761](1761-heartbeats-use-up-disk-reserve.md). One disk was below `min_free_bytes` for 3 s. In a later rolling restart, sessions with an expiry of 30 s resumed after 48 s.

**Cause.** Suspending the heartbeats resets `firstHeartbeatAtMs`, so the outages of earlier disconnects count as unknown, and the [whole deferral](1601-leader-changes-defer-expiry.md) applies.

**Open** as `reserve-use-defers-expiry`. No fix was attempted: time ran out.

**Test.** `OutageExpiryTest.shouldExpireSessionDespiteChangesOfLeaderAfterUseOfDiskReserve` is expected to fail.
