# Forwarding slowed a storm of CONNECTs

**Found by** a tester, on 153d13c8. At a gateway whose readings had paused, 6,000 CONNECTs took 5 to 18 s instead of 1.7.

**Cause.** Without relayed writes, a [forwarded frame](3480-forwarded-session-frames.md) waits up to 20 ms on each of four hops. `AdmissionQueue` counted that as queuing, and its window fell to the floor.
The gateway also kept its relay, because only a round of sends updated that choice.

**Fix.** The frames that admission measures go directly, as [their order requires anyway](3482-frozen-relay-delays-connects.md). A gateway stops forwarding after 1 to 2 s without a write.
A node that has had its own relay also no longer follows its peer's. With `min_peer_count` lowered, gateways invite too, and the two ends kept each other on the abandoned relay.

| Option, none of the others built | Verdict |
|---|---|
| Subtract the deferral from the round trip | Each hop's wait is unknown without a format change. Subtracting the maximum would hide 80 ms of real queuing. |
| Forward connects while writes are frequent | It saves the most packets after a site's loss, but that is when relays freeze, and messages are then dropped. |
| **Connects go directly; commands, reports, subscriptions and heartbeats stay forwarded** | Chosen |

**Cost.** A storm needs the packets that it needed before forwarding. [Pacing](2804-pacing-congested-channels.md) and the admission's batches of 50 ms limit them in a congestion. That has not run at full size.

**Measurements.** In the simulator, 2,000 connects took 747 ms before and 100 ms after.
The tester's script no longer failed on the parent, 526a4fdf, probably because 18bca613 had returned to the earlier admission windows. On a busy machine and not alternately, its storms took 1.1 to 1.4 s before and 0.7 to 1.4 s after, in three runs each.

**Open.** Channel heartbeats are still forwarded, so `CongestionDetector` counts their deferral as queuing at a gateway with few writes. By reading, that can start or prolong pacing.

**Tests.** `ForwardedConnectTest.shouldNotShrinkAdmissionWindowBecauseRelayDefersFrames` and `shouldForwardOnlyWhileGatewayWrites`.
