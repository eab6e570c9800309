# A former member's old position was stored in a topic that it never acknowledged

**Found by** the tester of [1437](1437-former-member-commit-refused.md) and [1438](1438-older-java-member-keeps-position.md) (a model), as a regression. A Java 4.4 member in the consumer protocol gave up
a deleted topic, stopped polling, and left after the topic was created again. Its commit without leader epochs skipped 30 of 100 records.

**Cause.** The fix of 1437 trusted every stream of the coordinator's assignment, which the application may never have received. That attempt is undone.

**Fix.** `ConnectionMembership` trusts only streams that existed at the join, or that a heartbeat on the connection has reported as owned. The Java client repeats that report
after a failed heartbeat, and the 8 cases of 1437 still pass on real processes.

**Test.** `RecreatedTopicOffsetsTest.shouldRefuseFormerMemberThatHasNotAcknowledgedNewTopic`. The tester's 3 cases pass on real processes.
