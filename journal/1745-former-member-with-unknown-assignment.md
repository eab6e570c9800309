# A former member's valid commits are refused if its assignment is unknown

**Found by** the author of the fix of [1437](1437-former-member-commit-refused.md) (a model), as its limit.

**Cause.** A member that expired before it reconnected sends a heartbeat that is refused, and then a commit without a generation or leader epochs. The coordinator no longer has its assignment,
so it cannot tell a valid position from the one of [1204](1204-former-member-commits-deleted-position.md). 1437 and [1744](1744-topic-revoked-before-reconnect.md) list the other cases.

**Still open** as `former-member-commit-refused`. Accepting the commit would skip records in the case of 1204, and two attempts to trust more did so
([1740](1740-unreceived-assignment-skips-records.md), 1744). Saving the assignments of expired members was not attempted, for lack of time.

**Test.** `RecreatedTopicOffsetsTest.shouldStoreValidPositionOfFormerMemberThatExpiredBeforeItReconnected`, expected to fail.
