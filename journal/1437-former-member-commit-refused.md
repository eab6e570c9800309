# A former member's valid commits are refused after a reconnect

**Found by** the tester of [1432](1432-commit-refused-after-unsubscribe.md) (a model). A Java 4.4 consumer unsubscribed, assigned itself a topic with a reused name, sought, and committed without leader epochs.
After a rolling restart, or if the topic was newer than its membership, every commit failed. Release dc5d4cc stored them.

**Cause.** The check of [1204](1204-former-member-commits-deleted-position.md) knew only the assignments of the current connection, and applied to every topic until an OffsetFetch,
which a consumer that seeks never sends.

**Fix.** Each heartbeat of a known member tells `ConnectionMembership` which streams its assignment covers, and hashes of their names. Other topics are not checked.

**Still open** as `former-member-commit-refused` ([1745](1745-former-member-with-unknown-assignment.md)). The check stays conservative where the assignment is unknown. It covers every newer topic if the member had expired before it reconnected, or owned a deleted topic in the
consumer protocol. It also covers a name whose hash, one of 1,021, equals that of an assigned topic.

**Cost.** A heartbeat visits its member's assignment.

**Tests.** `RecreatedTopicOffsetsTest.shouldStoreValidPositionOfFormerMemberThatHasReconnected` and `RecreatedTopicMembersTest.shouldRefuseFormerMemberOnlyInTopicOfItsAssignment`.
All 8 of the tester's cases pass on real processes.
