# A logged clock for session expiry

**Problem.** Expiry should exclude the time in which a device cannot resume. The shard inferred that time from late heartbeats, gaps in cluster time, commit delays and a deferral.
Those disagreed: `unmeasured-outage-counts-toward-expiry`, `restart-publishes-will-early`, `reserve-use-defers-expiry` and `slow-commits-delay-expiry`.

**Rule.** Each session shard logs a counter that advances while it is writable. A session ends when the counter has passed its interval, and the same step makes its will due.

- The counter cannot overtake real time, so it also proves that a will's delay has passed. That replaces the correction of disconnect times after a clock agreement.
- A handover stops writes and then flushes the state machine, so logging the counter there needs no new callback.
- A lost connection's timers start with a logged operation once its socket is certainly closed, instead of at a future time that moved every 10 s.

**Wrong guess.** The first version followed the leader's monotonic clock alone. The fault model allows one clock at ten times the rate, which would have ended sessions early.
The counter now stays within 1.5 s of the agreed uptime, and so pauses without agreement, as expiry did before. Grace periods count ticks, so that they do not pause.

**Migration.** Computing the counter from old heartbeats would differ between replicas, whose snapshots are at different indexes. So every replica starts the intervals again, and the first leader
logs the time that the heartbeats prove. Without heartbeats, as in older data, an interval does start again. A forward step of most clocks during that offline time would count.

**Remains.** A late report extends a session. Commits that stall while the shard is writable count, as do the 1 to 3 s until a leader notices an outage.

**Checker.** `SessionLifetimeChecker` measures writable time itself. With a counter that never stops, it failed 10 of the first 150 seeds, among them 0, 27 and 35.
It checks only early ends; `SessionClockTest` and `OutageExpiryTest` also check late ones.

**Two leads of entry 1450.** Obsolete outages can no longer displace real ones, because that history is deleted; the lead was not reproduced first.
A will with a delay of 6 s is not published for a device that returns after 7.7 s if its *gateway* was killed, which is the grace period. With only the session leader killed,
at six different times, it is published (`WillTest.shouldPublishDelayedWillDespiteCrashOfLeaderUnlessGatewayDies`). The original history was not available.

**Lines.** See [entry 2002](2002-connection-state-machine.md).
