# A forgotten producer was judged by its timestamps

**Found by** a model that read the journal and a tester's report (journal 156).

**Symptom.** After a shard had expired an idempotent producer, a stored retry got `POLICY_VIOLATION`, and so did new records with earlier
timestamps. A retry with new timestamps was stored twice.

**Cause.** The expiry discarded the producer's sequences, and kept only a bound of its timestamps.

**Fix.** An expiry writes the producer's last batches to an entry of its own (state change 35). These entries form the chains of a hash table,
`ProducerArchive`, whose 256 heads are in memory and in snapshots (36). The leader holds an unknown producer's batches while it reads the chain, and
logs the state again. A scan of the records was rejected without a trial, because its cost grows with the log and not with the number of producers.

**Test.** `IdempotentProduceTest.should*ForgottenProducer*` and `shouldKeepOrderOfBatchesThatWaitForLookup`.

**Cost.** One entry per expiry, and 2 KiB per shard that has expired a producer. A lookup reads up to one 256th of those entries.

## Open: `producer-history-ends-with-retention`

Once retention or compaction has deleted the entry, the timestamps decide as before. They also do for producers that an earlier release has expired.
Take two histories in which the deleted log ends with sequence 0 and with sequence 1 of a producer, and another producer makes up the offsets. A batch with sequence 1 must be
appended in the first and not in the second. Only state for every producer that has ever written tells them apart, and no retention setting would bound it.
