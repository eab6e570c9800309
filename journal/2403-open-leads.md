# Leads that remain open

**Changed checkers and tests.** A second model has read these changes. `TieringChecker` counts the range before the log start as needed if the first record refers to it. Seeds 344, 612, 792 and 831 failed without that,
although the collector keeps that range on purpose. A first guess, that a rebuilt leader lacks the epochs of uploaded entries, changed none of the four; whether such a leader leaves orphans until they expire is unchecked.
The checker also lets a deleted stream's objects remain while no age grows. `SilentSitePhase` had dropped its catch-up within 10 s in every seed, which the review found weaker. It now does so only with responses of 2 KiB.
`ShardLoopFailureTest`, `InSyncSetTest`, `ReadPacerTest` and `InFlightLimitTest` were adapted to demotion and to the faster handover. Two cases of `InSyncSetTest` now isolate the follower, so no test may cover one cut link during a shrink.

**Seen and not explained.**

- Two fault jobs with TLS, `FAIL_CONTROLLER_READS` and `KILL_DURING_MOVES`, failed once on 63230a99, and their output was not kept. Sixteen repetitions passed.
- `RatisConsensusLogTest.shouldAdmitVoterWhosePredecessorNeverCaughtUp` waited 60 s for the replacement's first entry, once, on a saturated machine. It takes 4 s otherwise, so this may be a stall of the product.
- A frozen node of one fault job exited on SIGHUP, in the second in which the shell that had started the tests ended. The kernel sends that to an orphaned process group with a stopped member, so keep that shell open.
- One seed without a store had an acknowledged message on one disk, in a build from before the fix in [entry 2402](2402-acknowledgment-at-commit-of-copy.md). It was not replayed with the fix.
- Busy session shards keep appending during a handover, so a return to the preferred replica can time out on a slow link.
- A Java producer leaves its own site's frozen node 1.3 s after its request timeout.
- Replay from the object store causes seconds with a latency of 100 to 160 ms.
- In one small storm, connected devices' command p99 was 237 ms with events and 123 ms without. Two larger storms exceeded the 90 s that they were given.
- A slow retained scan lacked 2 of 300 messages once, on 71d22ec4. Three later runs were clean, and which fix removed it is not established.
- One of three rolling upgrades at 100,000 readings/s stalled a reconnecting device for 5.8 s.
- A seed of c8d84f4f, 1789, failed the check of elapsed time, and was not diagnosed.

**Assumed between nodes.** A restarted voter still uses its own `failure_timeout` to estimate when the controller has noticed its stop.
