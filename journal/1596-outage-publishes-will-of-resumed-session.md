# A storage outage published the delayed will of a session that then resumed

**Found by** the tester of the session fixes (a model). With separate voters, fsync blocked on all three storage nodes for 75 s. Twenty devices (expiry 10 s, will delay 3,600 s)
retried without a pause, and their first CONNECT timed out. All resumed their sessions, but 4 wills were published.

**Cause.** The CONNECT reset the [extension of the expiry](1524-storage-outage-expires-sessions.md). Its refusal [restored the will](1226-refused-connect-cancels-will.md)
with the earlier disconnect time but no extension, so the will was due as if the session had ended.

**Fix.** `SuspendedWill` keeps the extension. A refusal restores it, and adds the time from logging the CONNECT to committing the refusal.
Excluding the whole time since the disconnect would let each refusal restart the expiry.

**Tests.** `OutageExpiryTest.shouldExcludeOutageFromExpiryOfRestoredWill` and `shouldCountOfflineTimeBeforeRefusedConnect` fail without the fix.
The tester's script then found no such will and no lost session, in one run.

**Cost.** `SuspendedWill`, which no release has written, has one more field.

**Limit.** If the disconnect was already committed, the outage before and between the refused CONNECTs still counted toward the expiry, until [shards measured their outages](1600-shard-outage-counts-toward-expiry.md).
`shouldExcludeOutageBeforeAndBetweenRefusedConnects` fails without that fix. One simulated history of two overlapping refusals showed no fault, before or after it.
