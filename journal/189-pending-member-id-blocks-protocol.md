# An abandoned JoinGroup kept an empty group in the classic protocol

**Found by** the tester who followed up leads (a model). A member with `group.protocol=consumer` got a fatal `GROUP_ID_NOT_FOUND`.

**Cause.** An issued member id counted as a member.

**Fix.** A group without members changes its protocol and forgets such ids. While its last removal is being saved, the error is retriable.

**Test.** `ConsumerProtocolTest.shouldJoinEmptyGroupAfterAbandonedClassicJoin`.
