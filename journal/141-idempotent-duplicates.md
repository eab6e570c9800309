# A transient sequence gap made librdkafka store records twice

**Found by** the tester who checked clients' histories (a model). After a pause of one or two nodes, a record of an idempotent producer was
in the log under two producer epochs.

**Cause.** Batch N was refused or waited at a former leader, and N+1 got `OUT_OF_ORDER_SEQUENCE_NUMBER`. librdkafka then starts a new epoch
and resends the open batches of all partitions, including stored ones.

**Fix.** A gap gets the retriable `NOT_ENOUGH_REPLICAS`, after which a client resends from its oldest open batch. `FirstSequenceGate` calls
a gap lasting once its lowest sequence has reached a writable shard five times over 10 s. Time alone would not do, since one attempt can
precede an outage and the next follow it.

**Test.** `IdempotentProduceTest.shouldRefuseGapRetriablyUntilRetryFillsIt`. The two tests of lasting gaps now retry until they get the
final error.

**Cost and limits.** A producer with a real gap, as after `accept-loss`, learns of it 10 s later.
