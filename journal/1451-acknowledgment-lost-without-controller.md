# An acknowledgment during a controller outage was lost

**Found by** the tester (a model) of [1746](1746-commit-before-acknowledgment.md), of which it is a regression. Two nodes paused for 1.7 s while members acknowledged a topic that had been created again.
In 8 to 18 of 18 groups, all later commits without leader epochs failed.

**Cause.** Without a controller, `ConsumerGroup.confirmMember` answered the heartbeat but did not record its acknowledgment, which a client sends only once.

**Fix.** It records the acknowledgment, which needs no save.

**Test.** `RecreatedTopicOffsetsTest.shouldRecordAcknowledgmentWhileControllerIsUnreachable` fails without the fix.
