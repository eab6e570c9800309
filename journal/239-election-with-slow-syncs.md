# The controller elected no leader with slow syncs

**Found.** The tester of the cluster (a model) delayed every sync by 250 ms and killed the leader. There was none for 60 s.

**Cause.** A vote takes three syncs, and the election timeout was fixed at 600 to 750 ms.

**Fix.** `ElectionBackoff` doubles the timeouts with each term after the second that commits nothing. Ratis has no method for that, so it
replaces one private field by reflection. Restarting the server with other settings would itself need many syncs, and a longer fixed timeout
would slow every failover.

**Test.** `VoterProgressTest.shouldElectLeaderWhenVotesTakeLongerThanElectionTimeout`.
