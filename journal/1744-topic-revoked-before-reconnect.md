# A former member's old position was stored if it had reconnected since the deletion

**Found by** the author of [1740](1740-unreceived-assignment-skips-records.md) (a model), by reading, as a regression of [1437](1437-former-member-commit-refused.md). It was not run on real processes.

**Cause.** The check covered only topics that were assigned on the current connection. A member of two topics that gave up the deleted one and then reconnected was not checked in its successor.

**Fix.** The check also covers a partition where the group has offset 0, which a group gets if it was subscribed at the deletion.

**Cost.** A former member that seeks in such a partition is refused, as before 1437 (`former-member-commit-refused`).

**Limit.** If the group has no offset there, or another member has advanced it, such a client counts as outside the group (`recreated-topic-position-outside-group`).
The requests on its connection equal those of the valid cases of 1437.

**Test.** `RecreatedTopicMembersTest.shouldRefuseFormerMemberWhoseDeletedTopicWasRevokedBeforeItReconnected`.
