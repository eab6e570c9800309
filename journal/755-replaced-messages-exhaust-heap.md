# Replaced retained messages exhausted the leader's heap

**Found by** a tester of the fixes (a model). In a healthy cluster, a client set and cleared a retained message of 100 kB on one new topic after another,
in a stream other than `mqtt`. With a heap of 384 MiB, the leader exited with `OutOfMemoryError` after 3,460 and 3,490 topics.
It survived 5,000 such messages on 10 reused topics, and the previous release survived 5,000 new topics.

**Cause.** Marks and messages [have separate pools](697-new-topics-evict-replaced-messages.md), but share each topic's queue. `ReplacedMessages.storeVersion` evicts
the head of that queue, so evicting a message removes its topic's mark. The message stays, uncharged, until the pool of marks overflows.

**Fix.** The eviction removes that version itself from the queue.

**Test.** `RetainedTableTest.shouldBoundReplacedMessagesOfDistinctTopics`, which failed without the fix.
