# Sarama stayed with a cut-off coordinator

**Found by** a model tester, on real processes. A Sarama group on a site port read nothing for the 41 s of the run.

**Cause.** An isolated node answered JoinGroup with `COORDINATOR_NOT_AVAILABLE`. Sarama's `newSession` looks for another coordinator only after `NOT_COORDINATOR`, and so does KafkaJS without a restart.

**Fix.** JoinGroup gets `NOT_COORDINATOR` there. Every other failure ends in a join. Heartbeats and commits keep their errors, with which running consumers [go on reading](../docs/internals/kafka.md#reads-without-a-quorum) without a quorum.

**Tests.** `ReadsWithoutQuorumTest` and `ReadsAfterRestartTest` expect the new error. With the tester's script, Sarama had no lag 12 s after the cut, and read 71 uncommitted records again.
