# The offsets of an aborted KafkaJS transaction were committed with the next one

**Found by** a model tester, after [journal 3001](3001-late-batch-joins-next-transaction.md). Packet loss delayed a TxnOffsetCommit beyond its timeout, and the group then skipped input whose output was aborted.

**Cause.** That fix takes an open connection for a waiting client. KafkaJS leaves its connection open after a request's timeout.

**Fix.** Before KIP-890, `StageOffsets` carries the elapsed time of the connection's last response before the request. If that precedes the id's last abort in the same epoch, the coordinator answers
`UNKNOWN_TOPIC_OR_PARTITION`, and only a client that still waits repeats its request. `AbortTimes` keeps those times for one leadership, whose start stands for all earlier aborts.

**Test.** `SameEpochTransactionTest.shouldStageOffsetsOfOpenConnectionAfterAbortOnlyIfClientRepeatsThem`.

**Cost.** One retry of the first offsets after an abort or a coordinator's failover, if their connection has been idle. librdkafka waits 0.5 s before it. A component of `StageOffsets`, from cluster version 4 on.

**Failed attempt.** `COORDINATOR_LOAD_IN_PROGRESS` made `sendOffsets` throw. KafkaJS lists it as retriable, but under a name that its decoder does not use.

**Rejected.** Remembering a transaction's number in the connection, as for EndTxn, would refuse every request that a site port forwards, because that state stays on the first node.
