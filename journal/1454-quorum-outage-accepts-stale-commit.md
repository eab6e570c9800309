# A stale commit is stored after a quorum outage

**Found by** the tester (a model) of [1451](1451-acknowledgment-lost-without-controller.md). Java 4.4 members in the consumer protocol gave up a deleted topic, and did not poll while it was created again
and two nodes paused for 5 s. All 12 groups then stored their old position, which had no leader epoch. Without the pause, none did.

**Cause.** By the code, `GroupCoordinator` unloads its groups when it is isolated, which discards the unsaved state of [1746](1746-commit-before-acknowledgment.md), as a change of coordinator does.

**Open** as a case of `older-java-member-keeps-position`. Saving that state was not attempted: time ran out.

**Test.** `RecreatedTopicOffsetsTest.shouldRefuseUnacknowledgedMemberAfterReloadOfGroup` is expected to fail. It causes the reload by a change of coordinator.
