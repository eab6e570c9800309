# Open bugs of Produce and compaction

A model found these by reading the journal, the docs and a tester's report. Each has a test that is expected to fail. No fix was implemented; the
verdicts are reasoned.

| Bug | Test | Why it is open |
|---|---|---|
| A forgotten producer's retry gets `POLICY_VIOLATION` although it is stored | `IdempotentProduceTest.shouldReturnOriginalOffsetToForgottenProducer` | Its sequence is what was forgotten. A fix needs producer state on disk, or a search of the log. |
| Its new records with earlier timestamps get that error too | `shouldAppendNewBatchWithEarlierTimestampOfForgottenProducer` | The same |
| Its retry with new timestamps is stored twice | `shouldNotAppendRetryWithNewTimestampOfForgottenProducer` | The same |
| Without idempotence, a batch is stored although an earlier one of its connection was refused | `ProduceHandlerTest.shouldNotAppendBatchThatIsPipelinedBehindRefusedOne` | A node cannot tell a pipelined batch from a retry. Closing the connection at each refusal would duplicate the batches of other partitions. |
| A compaction pass that fills the disks leaves its chunks there | `CompactionRemovalTest.shouldFreeChunksOfPassThatFillsTheDisks` | Chunks are log entries, which only a completed pass frees. A leader would have to know the result's size and every replica's free space first. |
