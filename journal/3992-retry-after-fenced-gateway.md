# A fenced gateway closed the CONNECT for which a session was kept

**Found by** a model tester, on real processes. A device returned in time to a gateway that was cut off for 9 s. At the heal, the gateway closed its connection, and the retry 0.2 s later got no session, in 4 of 5 rounds.

**Cause.** The timer waited for the [silent gateway](3802-expiry-behind-silent-gateway.md). But a gateway that learns of its fencing or its pause closes the CONNECTs that may be stale, often before it has replayed them.
The retry has a new arrival time, so it ended the session. The module tests have no MQTT gateway, and so had no such close.

**Rule.** A CONNECT through a gateway that has just returned may repeat one that arrived at the start of its silence.

**Fix.** `SessionLifecycle.prepareResume` does not count that silence toward the expiry interval, for the 6 s in which it also holds the timers. A will's own delay counts as before. No format changes.

**Wrong guess.** The first version credited every closed channel. After a pause of the leader, a late device then resumed its session (`WillTest.shouldCountOutageTowardWillDelayButNotExpiry`).
So the silence must have lasted 2 s in the leader's ticks.

**Cost.** In those 6 s, a device that is in fact late resumes its session through that gateway, if the session was alive at the last contact. A will that only the session's end makes due is then not published.

**Tests.** `OutageExpiryTest.shouldResumeSessionForRetryOfConnectThatFencedGatewayCloses` fails without the fix. `shouldNotCreditSilenceOfGatewayThatHasLongReturned` bounds it.

## Still open

`closed-connect-loses-session`: a retry at another gateway gets no credit. The leader has never seen the closed CONNECT, so the retry equals that of a late device.
A credit at all gateways (reasoned) would resume every expired session for 30 s after each stop or crash of a gateway. A full fix has the gateway report the client ids that it closes, which it does not know for the sockets in its backlog.
By reading, a pause that is too short to close the gateway's channels gets no credit either. `OutageExpiryTest.shouldResumeSessionForRetryInOtherGateway` is the expected failure.
