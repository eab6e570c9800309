# A returning site appended an abandoned batch after newer ones

**Found by** a model tester, on real processes: with one request in flight and no idempotence, 6 of 6 shards ended with an old command.

**Cause.** TCP retransmitted the Produce of a closed connection, and the site port forwarded it to the current leader. Only transactional batches were checked.

**Fix.** A batch without a sequence passes [the same check](3510-resumed-node-stages-aborted-offsets.md) if it follows 1 s of silence. Only a site port probes the client; another port considers a close that has arrived. `BatchForwarder` also discards one whose client has closed while it waited for a leader.
Batches with `acks=0` are exempt, because their producer may close at once and repeats nothing.

The first version probed on every port. `OffsetLookupTest.shouldSearchWhileClientIsUnreachable` then failed, because a leader stored nothing from a client that it could not reach.

**Cost.** On a site port, such a batch waits for a round trip to its client. With the first version on loopback, the median of 12 sporadic writes rose from 2.6 to 4.6 ms, and the worst from 12 to 191 ms, in one run each on shared cores.
A producer that sends after a silence and closes without awaiting its response can lose that batch.

**Left.** A client whose timeout is below 1 s is not covered. Nor is a retransmission that reaches an ordinary port ahead of its close, while that node leads the shard (`late-batch-follows-newer-ones`).

**Tests.** `ForwardedProduceTest.shouldDiscardLateBatchWithoutSequenceThatItsClientHasRepeated` and `shouldDiscardBatchWithoutSequenceWhoseClientClosesWhileItAwaitsLeader` failed before the fix. The tester's script then showed 0 of 6, in one run.
