# A resumed host stamped publishes with the time of its suspension

**Found by** a reviewer of cluster time (a model). Until its next poll, a node that had been suspended for 10 minutes was 10 minutes behind.

**Cause.** No local clock runs during a suspension, and the shard's leader stored the gateway's timestamp unchecked.

**Fix.** A publish carries its monotonic time, and each batch the offset to cluster time and its time of sending. The leader refuses a batch
that seems over 2 s old, and states its own time. `ChannelClock` then resends the operations that preceded that batch as confirmed, with the
leader's offset if its own is provably behind. A slow link therefore still makes progress, and keeps its timestamps. The leader refuses
such an HTTP publish as unavailable.

**Cost.** Three varints per batch, and one more round trip for a batch that takes over 2 s. A suspension below 2 s still goes unnoticed until the poll.

**Test.** `AppendTimeTest.shouldStampPublishOfResumedGatewayWithTrueTime`. It replaces a case of `ClockSynchronizerTest`, which read the clock before
any message could have reached the node.
