# A gateway's partition extends session expiry and cancels due wills

**Found by** the tester of the session fixes (a model). A gateway was cut off for 12 s while all shards stayed writable. Its 20 devices (expiry 8 s, will delay 60 s) lost their connections
and stayed away for 18 s. All resumed their sessions, and no will was published. Without the partition, all sessions ended and all wills were published.

**Cause.** This is a regression of [the fix for storage outages](1524-storage-outage-expires-sessions.md). It adds the whole age of a disconnect's report to the expiry,
assuming that the device could not have resumed meanwhile. That is false if only its gateway was cut off and it can reach another.

**Fix.** The report's age extends the expiry only if the shard had an outage or a change of leader during it. The tester's script then found no resumed session and all 20 wills, in one run.

**Cost.** A device that retries only at its cut-off gateway can lose its session, once its interval has passed.

**Open** as `late-disconnect-extends-expiry`: a device that stays away through an outage of its shard keeps its session for longer. The shard receives the same messages as for a device
whose attempts all went to the failed nodes, so it must give both the same answer. It keeps the session, because the other answer loses acknowledged commands.

**Tests.** `WillTest.shouldEndSessionAndPublishWillDespiteLateDisconnectReport` needs the fix with a cut-off gateway, and is expected to fail with a paused leader.
`OutageExpiryTest.shouldNotTreatPeriodWithoutOfflineSessionAsOutage` covers a shard with earlier [heartbeats](1600-shard-outage-counts-toward-expiry.md).
