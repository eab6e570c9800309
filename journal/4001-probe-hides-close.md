# A paused connection hid its close, so an abandoned request was repeated

**Found by** a model tester, on real processes. [3773](3773-late-init-fences-producer.md) was incomplete. After a cut of 1.4 s, an InitProducerId on an idle connection, which is Flink's pattern, fenced 24 of 24 live producers in 7 of 8 rounds.
AddPartitionsToTxn fenced 13 of 576.

**Cause.** `TransactionClient` read a flag that is set when the close is read. Reading stays paused until the response after a liveness probe, and also behind a pipelined request. TxnOffsetCommit had the same fault.

**Rule.** Each repetition follows a poll of the client's socket.

**Fix.** `TransactionClient` awaits an `AbandonmentCheck`, which polls the socket on its loop. For a forwarded TxnOffsetCommit it asks the sender.

**Rejected.** Resuming after the probe would still miss a close behind a pipelined request.

**Cost.** Two tasks for each repetition, or a round trip between nodes for a forwarded request.

**Tests.** `TransactionFailoverTest.shouldNotRepeatRequestOfClosedConnectionThatIsNotRead` and `shouldNotStageOffsetsOfClosedConnectionBehindCutLink` failed before the fix, in all six cases.
The tester's script for InitProducerId then had 0 of 72 producers fenced, and the one for AddPartitionsToTxn 0 of 288, in one run each.

## Still open

`delayed-close-repeats-init`: the poll sees only a close that has arrived. If the client's link is cut too, after the request, and returns later than the coordinator's, the request is repeated within the call's 3 s.
`shouldNotRepeatInitWhoseCloseIsDelayedToo` shows it. A request gets one probe, which may have preceded the cut.
Leaving each repetition to the client would end it, but clients would then see every failover. That was not tried.
