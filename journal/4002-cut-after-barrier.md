# A cut just after the barrier still delays an abandoned command

`cut-after-barrier-delays-command` is the open remainder of [3941](3941-abandoned-change-behind-cut-link.md). A model reproduced it in the simulated runtime.

**Cause.** A node checks the client once, after the controller has answered its barrier. If the link is cut before the command arrives there, the command waits and is executed when the link returns.

**Not fixed.** Another barrier only moves that interval. The command would need a deadline that the controller checks, and a check of the client before each repetition. That was not tried.

**Test.** `AbandonedRequestTest.shouldNotDeleteTopicBehindLinkThatIsCutAfterBarrier` is the expected failure.

## Tests that earlier fixes had changed

A model that had not written those changes checked each.

| Test | Result |
|---|---|
| `RecreatedTopicOffsetsTest` | The barrier had hidden the stale image. The topic is now replaced after the barrier, and the former assertions are back. The other order has its own test. |
| `SameEpochTransactionTest`, `late-close-joins-transaction` | It had been weakened to the absence of the late record, and expects exactly the committed one again. |
| `SameEpochTransactionTest.shouldEndTransactionAtNextCoordinatorThatHasServedProducer` | As strict: a partition and a group set the connection's observed transaction in the same code. |
| `TransactionFailoverTest.shouldNotStageForwardedOffsetsThatOutlastPauseOfGroupCoordinator` | As strict: the connection closes 2 s after the paused node has resumed and handled the offsets. |
| `ReadsWithoutQuorumTest`, `ReadsAfterRestartTest` | As strict: each expects one exact error, which [3944](3944-sarama-stays-on-cut-off-node.md) changed. |
