# After a split, a retained command's outcome named no record

**Found by** a model tester. For 30 of 40 commands the outcome had the reserved offset of the child's copy.

**Cause.** The hand-off renumbers inherited messages, and kept nothing of their records.

**Fix.** An inherited message stores its `Origin`. A scan puts it into the inbox entry, and the outcome names it.
Two cases still name the copy: a split before cluster version 4, and a message that is replaced between a SUBSCRIBE and its scan, which then returns only a reference.

**Cost.** Fields of cluster version 4, and a byte in each polled message.

**Test.** `TransactionalCommandTest.shouldNameRecordOfRetainedCommandAfterSplits`.
