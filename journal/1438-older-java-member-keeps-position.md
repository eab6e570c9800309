# Java 4.0 to 4.2 members commit a deleted topic's position

**Found by** the tester of [1432](1432-commit-refused-after-unsubscribe.md) (a model), also on release dc5d4cc. A member in the consumer protocol did not poll while its topic was created again,
and then committed its old position without a leader epoch. Its group skipped 30 of 100 records. Clients 4.3.1 and 4.4.0 are not affected.

**Cause.** These clients acknowledge the new assignment in their background thread (`AbstractMembershipManager.maybeReconcile` in 4.0.0), while the application still processes
records of the deleted topic. `ConsumerGroup.mayBeAssigned` took that as proof of a new position.

**Fix.** The client fetches the new topic's offsets only in its next poll. Requiring that OffsetFetch of all members would refuse those that seek, so `OffsetFetchHistory` requires it only of a member
that fetched offsets of the deleted topic under its member id. The requirement ends after the rebalance timeout, by which the member has polled or left. It also holds for a commit after a leave.

**Cost.** A member that seeks only in the new topic is refused for that long (`commit-after-seek-refused`). At the coordinator, its requests equal those of the stale member.

**Still open** as `older-java-member-keeps-position` after a change of coordinator, after a rejoin, and for a member that never fetched offsets. Saving the history needs a new member format and
a controller write at each first OffsetFetch, which was not attempted. Assuming it for every loaded member would refuse all members that seek.

**Tests.** In `ConsumerProtocolTest`, `shouldNotStoreOldPositionAfterBackgroundAcknowledgmentOfRecreatedTopic` and the four tests after it. The first now sends the client's initial OffsetFetch;
without it, its requests were those of `shouldStorePositionOfMemberThatAlwaysSeeks`. The tester's 3 cases pass on real processes with clients 4.0.0 and 4.2.0.
