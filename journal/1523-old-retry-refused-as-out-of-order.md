# The retry of a stored batch was refused after a topic's re-creation or a wrap of sequences

**Found by** the tester of the clients (a model). After a topic's re-creation, a retry that was six batches old and preceded a wrap got `OUT_OF_ORDER_SEQUENCE_NUMBER` instead of its offset.

**Cause.** A shard searched its log only for a producer that had started there at sequence 0, and compared sequences without the wrap. Either sufficed.
Of any other producer it knew only that its first sequence was above 0, so an old batch might never have been stored.

**Fix.** The shard logs that sequence (`FIRST_SEQUENCE`), resets it in each epoch, and advances it before the sequences can wrap around to it. Distances are computed modulo 2^31, in the search too.

**Tests.** `IdempotentProduceTest.shouldReturnOriginalOffsetOfOldBatchOfAdoptedProducer` fails without the fix, with and without a wrap.
`StreamShardStateTest.shouldRecognizeOldDuplicateAcrossEachWrapOfSequences` covers a producer that starts at 0.

**Cost.** A new type of state change, and a changed field in a producer's archived state.

**Limit.** If an earlier release has adopted the producer, the search covers its batches from the five that precede its first append after the upgrade.

**Open** as `retry-across-upgrade-refused`. No fix was attempted: time ran out. `StreamShardStateTest.shouldRecognizeOldDuplicateOfProducerThatEarlierReleaseAdopted` is expected to fail.
