# 167: Deleted retained messages returned after their stream was deleted

**Found by** a follow-up tester (a model). A stream was created and deleted while a shard of `mqtt` had no quorum, and 12 of 12 retained messages
that had been deleted through it returned.

**Cause.** The shard learned of transfers only from streams that existed while it was writable.

**Fix.** The metadata lists the templates of the last 256 deleted streams (format 5). Each shard of `mqtt` removes their retained messages before
its next append, and logs the number of the last deletion that it has handled (state change 47). A shard that misses more deletions than that
handles only the streams that it has seen.

**Test.** `RetainedTransferTest.shouldRemoveMessagesOfStreamThatTheShardHasNeverSeen`.
