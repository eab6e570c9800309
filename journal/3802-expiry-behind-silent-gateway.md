# A session expired while its CONNECT waited in a cut-off gateway

**Found by** a model tester. A device returned in time to a gateway that was cut off for 11 s, and got its CONNACK without its session and its commands.

**Cause.** The leader credits a CONNECT's wait, and its timers wait for [the reported CONNECTs](3210-deadlines-overtake-waiting-connects.md). A cut-off gateway reports nothing, so the timer came first.

**Rule.** No timer ends a session that was alive at the last contact with a gateway that is now silent.

**Fix.** `SilentGateways` holds the expiry timers once a heartbeat is 0.25 s overdue or a channel is closed. The hold ends when that gateway has restarted, has kept a new channel for 6 s, or after 30 s, when it has lost its lease.
It changes no answer to a CONNECT that arrives late: that still ends the session first. No format changes.

| Option (reasoned) | Verdict |
|---|---|
| Always wait for each gateway's next heartbeat | It closes the remaining 1.25 s, but delays every expiry by up to a second. |
| Stop the session clock | Late devices would resume, and cancel wills that are due. |
| Hold delayed wills too | Each crash of a gateway would delay all of them by 30 s, for a device that was in fact unreachable. |

**Cost.** After a gateway stops or dies, `session_ended`, and a will that is due at the session's end, are late by up to 34 s.

**Limits.** The cut must precede the deadline by 1.25 s. A new leader does not know a gateway that was already cut off, and waits 15 s for it.
A fenced gateway closes the waiting CONNECT, which [entry 3992](3992-retry-after-fenced-gateway.md) covers.

**Tests.** `OutageExpiryTest.shouldCreditConnectThatWaitsInPartitionedGateway` and `shouldExpireSessionAfterRestartOrLeaseOfSilentGateway`.
