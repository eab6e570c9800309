# Another deleted topic caused the refusal of a former member's valid commit

**Found by** the tester of [1437](1437-former-member-commit-refused.md) and [1438](1438-older-java-member-keeps-position.md) (a model), as a regression. Both topics of a member were deleted, and one was
created again. The member read it and unsubscribed, and its commit without leader epochs failed.

**Cause.** Any deleted stream in `OffsetFetchHistory` kept the connection from trusting every newer stream.

**Fix.** Trust ends only at the first stream that has replaced one in the history. A topic that is created later has a higher id than every trusted one.

**Test.** `RecreatedTopicOffsetsTest.shouldStorePositionOfFormerMemberWhoseOtherTopicRemainsDeleted`. The tester's 2 cases pass on real processes.
