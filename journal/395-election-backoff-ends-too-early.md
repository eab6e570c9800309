# A controller leader on slow disks stepped down after its first entry

**Found by** a tester of the fixes to hangs (a model). With syncs of 500 ms and the leader killed, no offset commit succeeded in 36 s, and a third of the shards had no leader.
Syncs of 1.1 s stopped the commits without a kill.

**Cause.** `ElectionBackoff` restored the configured timeouts at the first applied entry. Heartbeats wait behind appends, so the next append made
the majority look silent.

**Fix.** Raised timeouts stay at twice the longest of the last eight votes and appends. A slow write alone raises nothing, so that one stall delays no
later failover. Commits resumed after about 20 s and 48 s.

**Cost** (reasoned). After such a period, failover from a silent leader stays slower until eight writes have been fast.

**Test.** `VoterProgressTest.shouldKeepLeaderWhenAppendsTakeLongerThanElectionTimeout`.
