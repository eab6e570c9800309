# A slow leader stays while every quorum contains it

**Problem.** A controller leader whose disk lagged by 1.8 s stepped down, [whatever its followers reached](1583-very-slow-disk-repeats-elections.md). With their link cut, they could elect only with its vote,
and the leadership then moved back to it.

**Rule.** A leader gives way for its disk only if the others may form a quorum without it. Otherwise every commit needs that disk anyway.

**Design.** At each supervision tick, every voter tells the others which of them it has heard in the last four ticks. Without reports, as before cluster version 4, the leader steps down as it did.

**Rejected.** A query once the flush is overdue: it would delay the replacement of a hung disk by two round trips and a timeout. `ConnectivityMonitor` has similar reports, but only while a node is silent to the leader.

**Remains.** If both faults begin within about 1.5 s, there can be one needless election.

**Test.** `VoterProgressTest.shouldKeepLeaderWithSlowDiskWhileFollowersCannotReachEachOther`, whose cut now drops all messages instead of only Raft's. It was not repeated on real processes.
