# Distance is not congestion, and a cut link

## The window of publishes

`InFlightLimit` allowed what was committed in 40 ms. With a round trip above 40 ms, each window committed less than the last, so the limit fell to
its floor whatever the path could carry. It now allows 40 ms plus the least round trip to each leader. In `InFlightLimitTest`, a path of 100 ms reaches the upper bound instead of the lower one.

The least round trip is forgotten only with the connection. If it expired, as in BBR, a lasting overload would add its own 40 ms of queue
at every expiry. A path that becomes longer under an open connection is therefore still taken for congestion.

The pacing of background reads already compared commits with their usual latency, and the other windows have fixed sizes.

## One cut link

A leader closed a silent connection after 3 s, and handed its shards over after another 3 s without one. The second timeout exists so that the
controller can first declare a dead peer dead, but the silence had already given it that time. `Messenger.isSilent` now reports 1.5 to 2 s of silence,
and the handover starts 0.6 s later, by which time every other node has noticed a peer that is silent for all.

On a busy machine, `--fault cut-link` at 2,000 readings/s stalled the gateway's devices for 3.1 s, against 6.7 s on release 0.2.0 (one run each).

A relay through a third node was again not built, for the reason in [entry 820](820-cut-link-stalls-gateway.md).

**Tests.** `SiteTest` requires acknowledgments in the fourth second after the cut, and fails without the change. Two cases of `InSyncSetTest` made a follower
lag by cutting only its link to the leader, which now causes a handover first. They cut its links to both other replicas.
