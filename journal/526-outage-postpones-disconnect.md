# A disconnect during an outage was dated at the recovery

**Found by** the tester of client histories (a model). Devices with deadlines of 8 s closed during an outage of 12 s, and returned 4 s after it.
Only 4 of 20 wills were published, and 11 of 20 expired sessions resumed.

**Cause.** The leader logged the time at which it handled the `Disconnect` request.

**Fix.** The request carries the connection's end, and one that is over 1 s late is logged with that time. A CONNECT that arrived in time may be just as late,
so the timers then wait for the grace period, like [those of a new leader](217-failover-cancels-due-will.md). A will without a delay is published at once.

**Test.** `WillTest.shouldCountOutageTowardWillDelayButNotExpiry` and `shouldPublishWillOfDisconnectDuringOutage`.

**Cost.** Such a delayed will can be published up to 15 s after the recovery. A session now expires if an outage of only its shard closes its connection
and outlasts its interval ([fixed later](1524-storage-outage-expires-sessions.md)).

**Result.** The tester's script gets 20 of 20 wills. All 20 sessions resume, because session expiry now [excludes time without a majority](../docs/operations/time.md#steps-and-downtime).
