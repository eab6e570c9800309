# A forwarded batch outlasted its client behind a cut link

**Found by** a model tester, by reading ([3603](3603-testers.md)), and reproduced in the simulated runtime with a cut of 0.7 s. An aborted transaction's batch was committed with the next one, and a batch without a sequence was stored after its client's close.
Another tester showed the latter on real processes: after cuts of 2.2 to 2.8 s, 14 of 36 shards had an old command after newer ones.

**Cause.** A site port checked its client only before it sent a batch. The connection between two nodes survives a short cut or a pause, and then delivers what it holds.

**Fix.** A batch that no sequence or epoch fences carries its send time. If it took over 0.1 s, the default retry backoff of clients, the leader asks the sender whether the client still waits (`LateBatchCheck`), and the shard's later batches wait behind it. Batches with `acks=0` are not checked.

**Rejected.** Refusing every late batch needs no message, but would reorder a live producer's pipelined batches, and pass none on a slow link.

**Cost.** One round trip between nodes for a late batch; those of a backlog overlap. A link that takes over 0.1 s one way pays it for each such batch. A component and two messages in cluster version 6.

**Tests.** `TransactionFailoverTest.shouldStoreBatchBehindCutLinkOnlyIfItsClientStillWaits` and `ForwardedProduceTest.shouldDiscardBatchesBehindCutLinkOnlyIfTheirClientMayHaveRepeatedThem` failed before the fix.
The tester's script then showed 0 of 18 shards, in one run.
