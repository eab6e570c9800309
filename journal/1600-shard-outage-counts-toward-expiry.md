# A shard's outage counted toward the expiry of offline sessions

**Found by** the developer (a model) of [the deferral](1571-outage-expires-offline-sessions.md). A device that was offline before a storage outage had at most 15 s after it to resume.

**Cause.** No leader knew when an outage had begun, so none could exclude it.

**Fix.** While a session is offline, its shard logs a `Heartbeat` each second, once the previous one is committed. A heartbeat that is 1 s late or more records an outage in the replicated state.
The expiry, and a will that is due at the session's end, exclude the outages that began before it.

**Tests.** In `OutageExpiryTest`, `shouldExcludeWholeOutageFromExpiryOfEarlierDisconnect` and `shouldCountOnlyAvailableTimeTowardExpiryAndWill` fail without the fix.
On real processes, with an expiry of 35 s and two of three storage nodes killed for 40 s, 20 of 20 sessions resumed 20 s after the recovery, and 0 of 20 after 45 s, in one run.

**Cost.** One small entry per second in each shard with an offline session, also in an otherwise idle cluster. Its CPU time was not measured. A new operation, and a field in version 6 of the session snapshot.
Time on disks that fill at once is an outage too, so an offline session holds its records for longer.

**Limits.** Up to 2 s of each outage count. A shard keeps 32 outages, and [measures none on its disk reserve](1761-heartbeats-use-up-disk-reserve.md).
