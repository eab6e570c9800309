# Sessions expired, and wills were published, while their CONNECT waited in a gateway

**Found by** a model tester. With syncs of 100 ms, 1,092 of 3,000 sessions with an expiry of 15 s lost their commands, although each device had sent its CONNECT after 5 s.
After a loss of quorum for 8 s, 945 of 1,000 wills with a delay of 5 s were published for devices that had returned after 1.5 s.

**Cause.** A CONNECT's wait is credited when the leader handles it, but the timers ran first. The leader knew nothing of the queues in the gateways, and only a new leader delayed its timers after an outage.

**Rule.** A timer applies only the deadlines that precede the arrival of every waiting CONNECT.

**Fix.** From cluster version 4 a gateway sends `ReportWaitingConnects` with the oldest arrival: at once when a CONNECT has to queue, and then with each heartbeat.
`WaitingConnects` keeps a report for 4 s of writable ticks, and treats an outage as a report for 2 s. A watermark in every heartbeat would have been simpler, but delays every deadline by up to a second.

A second tester then lost 3,054 of 4,000 sessions behind the verification of ES512 tokens, a queue that the first fix did not report. Every wait in `ConnectAttempt` now is.

**Cost.** While logins by token or user password go on, deadlines are up to a second late. During a storm, the shard's other expiries and delayed wills are late by up to the CONNECT timeout of 30 s.

**Left.** A CONNECT that has waited over 500 ms for its retained will's stream no longer holds the timers, so that one stream cannot delay them for good.

**Tests.** `OverloadTest.shouldKeepSessionsWhoseConnectsWaitBeyondTheirExpiry`, `shouldKeepSessionWhoseConnectWaitsInFrontOfSessionClient` and `shouldCancelDelayedWillsWhoseConnectsWaitThroughOutage`; `AuthenticationTest.shouldReportConnectThatAwaitsItsTokenCheckUntilItIsAnswered`.
