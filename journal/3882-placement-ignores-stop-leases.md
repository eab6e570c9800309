# A shard could get two replicas that both hold stop leases

**Found by** a model tester, by reading. Two nodes without a common shard both get a lease. A new stream or a move then gave them one, which stopped when they exited.

**Fix.** The rule: no in-sync set gains a second holder. From cluster version 6, placement chooses holders last within each rack if two of its candidates are dead or hold leases.
A replica that a move adds does not join while it and another replica hold leases (`Quorums.isJoinDeferred`), so the leaving replica stays. The leader obeys that at once, and the controller checks it from version 6.

**Rejected.** Excluding holders in the planner misses manual moves, and those that started before the lease.

**Cost.** Such a move ends only after one of the restarts, and balancing must even out a stream that was created meanwhile. A Kafka assignment that names two holders for a new partition is still obeyed.

**Tests.** `ReplicaPlacementTest.shouldNotPlaceShardOnTwoHoldersOfStopLeases`, `ReassignmentTest.shouldKeepWritingIfDestinationAndMemberStopWithLeases`, `ShardRulesTest`.
