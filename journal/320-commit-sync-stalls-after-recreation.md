# `commitSync` blocked after a topic was created again

**Found by** the second tester of the fixes (a model). With `group.protocol=consumer`, 8 of 12 Java groups had unread records 35 s after the last write.

**Cause.** A commit was refused retriably until the member gave up the deleted topic. It does that in `poll`, so `commitSync` retried for its whole
timeout. Entry 180 had extended the refusal to members that commit leader epochs.

**Fix.** Members whose earlier commits had epochs are exempt, as in the classic protocol. The others get `UNKNOWN_MEMBER_ID`, for which the Java client
throws `CommitFailedException` at once and remains a member.

**Test.** `ConsumerProtocolTest.shouldAcceptEpochOfRecreatedTopicOnlyAfterCommitWithLeaderEpoch`. The case before it demanded the retriable error.
