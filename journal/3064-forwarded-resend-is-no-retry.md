# A forwarder's resend passed as a producer's retry

**Found by** a model tester, by reading. It takes a producer that is older than some stream's deletion and new to a shard, a refused first batch, and a broken connection between two nodes.

**Cause.** For an unknown producer, `FirstSequenceGate` accepts the lowest sequence that arrives twice. A site port resends a batch whose result it has lost, so the second batch could be stored before the first.

**Fix.** The forwarder marks its resends, and the gate accepts none with a sequence above 0. The producer's own next attempt passes.

**Cost.** A component in cluster version 4.

**Test.** `ForwardedProduceTest`.
