# A founder votes before it has any entry

**Problem.** Once a candidate has committed something, Ratis 3.2 [ignores a vote](2600-intermittent-test-failures.md) that names an empty log, which it takes for an erased disk. If one founder stopped
before another had received its first entry, the controller had no leader.

**Fix.** Onelog gives an erased disk a new voter id, so that guard matters only if a founder's Raft directory vanishes before its node has saved an applied index. A voter therefore omits its empty log
from the reply, which Ratis counts, if its node has joined the cluster in this boot or its Raft directory existed at the start. Only a directory that is missing after a restart keeps the guard.

**Rejected.** Dropping the guard for every voter: it is the only protection in that one case.

**Test.** `VoterMembershipTest.shouldElectLeaderWithVoteOfFounderThatHasNoEntry`. The simulator's stand-in for Raft never had the defect.
