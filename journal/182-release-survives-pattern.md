# A release outlasted the restart of a group with a pattern

**Found by** the tester of the Kafka front end (a model). A released group resumed with a `SubscriptionPattern`, stayed released, and lost 100 unread records to retention.

**Cause.** Only the first save after the group was empty could end a release. A pattern is matched after that save, and each further member of
the consumer protocol joins in a save of its own.

**Fix.** The group records the released streams since whose release it has been empty. Any later subscription ends their release. A repeated
release removes the stream from that set.

**Test.** `GroupProtectionRulesTest.shouldEndReleaseWhenLaterSaveOfRestartedGroupSubscribes`.
