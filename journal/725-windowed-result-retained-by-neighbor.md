# 725: A windowed result was retained if it followed a retained record

**Found by** a tester of the fixes (a model). Of 20 windowed results with a copied `mqtt.retain` that were each sent directly after a retained
record, 19 were retained. With a pause between the two, none was.

**Cause.** [The exemption](648-retained-command-stops-streams.md) only left the log entry unmarked. The mark of an earlier record covers the rest of its entry,
so the result entered the retained table without a check of its shard or a reservation of space.

**Fix.** A Kafka batch without retained records starts a new entry if the open one is marked.

**Test.** `RetainedQuotaTest.shouldNotRetainWindowedResultThatDirectlyFollowsRetainedRecord`, which failed first.
