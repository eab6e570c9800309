# `log export-controller` printed nothing after a torn Raft write

**Found by** the tester of the operator's tools (a model), who added five bytes of an entry to a killed voter's open segment.

**Cause.** `OfflineConsensusLog` passed on Ratis's checksum error, while a starting voter cuts such a tail.

**Fix.** The replay ends at the first unreadable entry. The command prints the state up to there, names the file, and exits with 1,
because it cannot tell a torn tail from damage before committed entries.

**Test.** `RatisConsensusLogTest.shouldReplayStoppedLogUpToTornEntry`. The tester's script failed before the fix and passes with it.
