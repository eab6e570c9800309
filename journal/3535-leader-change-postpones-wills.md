# Each change of leader postponed delayed wills by 15 s

**Found by** a model tester ([3217](3217-open-leads.md)).

**Cause.** A new leader started all inherited timers after its first grace period. Only connected sessions need that; for offline ones it covered the CONNECTs that wait in gateways, which are [reported](3210-deadlines-overtake-waiting-connects.md) since cluster version 4.

**Rule.** A new leader holds the timers of offline sessions as long as any leader does for a gateway that has gone silent: 4 s. That time starts once every live gateway has opened a channel,
since a node's other gateway loops may be later than its first. `InheritedTimerDelay` counts it. The grace period stays the upper bound, and applies alone before version 4.

**Cost.** A CONNECT in a gateway that the controller has declared dead now holds no deadline beyond those 4 s, as without a change of leader.
A will that is due within 4 s of a change is still late by up to that time. An exact end would need the number of each gateway's loops, which no leader knows.

**Tests.** `WillTest.shouldPublishDelayedWillOnTimeAcrossChangeOfLeader` failed before the fix; it now activates the newest version and registers its gateways. `shouldHoldInheritedWillWhileLiveGatewayHasYetToReachNewLeader` covers the bound.
On three real nodes, a will with a delay of 3 s, whose leader was killed after 1 s, came after 5.4 s in place of 16.4 s (one run each).
