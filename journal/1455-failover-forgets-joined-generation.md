# A coordinator's failover forgets a generation that JoinGroup confirmed

**Found by** the tester of the promises (a model). It killed a classic group's coordinator between JoinGroup and SyncGroup. The next coordinator answered the member with `ILLEGAL_GENERATION`, in both runs.

**Cause.** By the code, a generation is saved only with its assignment, and `ClassicGroup.checkMember` refuses one above the loaded generation.

**Open** as `failover-forgets-joined-generation`. No fix was attempted: time ran out. A known member with a higher generation should get `REBALANCE_IN_PROGRESS`.

**Test.** `CoordinatorFailoverTest.shouldKeepMemberIfCoordinatorFailsBetweenJoinAndSync` is expected to fail.
