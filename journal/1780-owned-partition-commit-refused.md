# A commit of an owned partition failed when another member joined or left

**Found by** the tester of the clients (a model). With `group.protocol=consumer`, 20 of a Java consumer's 888 commits threw `CommitFailedException`. Against Kafka 4.4.0, none of 9,716 did.

**Cause.** `ConsumerGroup.checkCommit` required the current member epoch, which a client learns only from a heartbeat's response.

**Fix.** `ConsumerMember` keeps the epoch in which it got each partition. An older epoch is accepted if every committed partition is assigned or being revoked, and was assigned
in that epoch or earlier. Kafka 4.4.0's coordinator has the same rule. Partitions are identified by stream id, so those of a topic that is created again are new. The tester's case then had 0 failures in 830 commits.

**Cost.** One map entry for each assigned partition at the coordinator, which the member budget does not count.

**Still open** as `owned-partition-commit-refused`: a coordinator that loads the group refuses epochs below the member's saved one. Saving the assignment epochs needs a new format, and time ran out.

**Tests.** `AssignmentEpochTest`, whose `shouldAcceptOlderEpochAtNewCoordinator` is expected to fail. `ConsumerProtocolTest.shouldMovePartitionOnlyAfterItsOwnerHasGivenItUp` expected the refusal
for a partition that the member had kept. It now expects it for the one that moved.
