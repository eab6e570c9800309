# Kafka Streams shuts down if its source topic is created again after a change of coordinator

**Found by** the tester of [1437](1437-former-member-commit-refused.md) (a model), also before that fix, but not on release dc5d4cc. Streams 4.4.0 was idle during a rolling restart. After its source
topic was created again, its valid commit got `REBALANCE_IN_PROGRESS`, and it entered `ERROR`. No records were skipped.

**Cause.** `MemberPositions.hasLeaderEpochs` is not saved, so a new coordinator does not know that the member validates its positions.

**Still open** as `refused-commit-stops-streams`, because time ran out. The flag needs a field in the saved member and a controller write when it changes, which was not attempted.
Assuming it for every loaded member would skip records of a member whose position has no epoch.

**Test.** `RecreatedTopicMembersTest.shouldStoreNewEpochOfMemberThatCommittedEpochsAtPreviousCoordinator`, expected to fail.
