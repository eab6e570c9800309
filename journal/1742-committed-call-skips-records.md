# A Java 4.0 to 4.2 member that calls `committed` can commit a deleted topic's position

**Found by** the tester of [1437](1437-former-member-commit-refused.md) and [1438](1438-older-java-member-keeps-position.md) (a model). A Java 4.2 member did not poll while its topic was created again,
called `committed`, and committed its old position without a leader epoch. Its group skipped 30 of 100 records. Before 1438, that needed no such call.

**Cause.** The fix of 1438 takes the member's OffsetFetch for its next poll, but `committed` sends the same request.

**Still open** as `older-java-member-keeps-position`. The coordinator receives an acknowledgment, an OffsetFetch and a commit, exactly as from a member that has polled and
read 30 new records. Only the Fetch requests differ, which go to the partition's leader and name no group or member. A refusal would therefore hit every valid commit without leader epochs.

**Test.** `ConsumerProtocolTest.shouldNotStoreOldPositionAfterApplicationHasReadCommittedOffset`, expected to fail.
