# Producers on site ports exhausted the minimum heap

**Found by** a model tester, on real processes. With `-Xmx128m`, 30 producers of 1 MB batches made a node exit in 3 of 3 runs, once without any fault.

**Cause.** A site port holds every batch until its outcome. `max_held_bytes` bounded them, but was 64 MiB at every heap size.

**Rule.** Every bound on bytes follows from the heap.

**Fix.** The default is now the size of `kafka_buffers`, from 8 to 64 MiB. The module had two more fixed bounds of 16 MiB, for batches on their way to the shard loops and for fetched records on their way back.
They are now a quarter of `max_held_bytes` and of `max_memory_bytes`. The first also omitted the size of converted batches.

A lower bound refuses more batches, which a producer with `acks=0` loses, and one without idempotence repeats after later ones. So above a quarter of it, a site port starts no further request of such a producer until its batches have outcomes.

**Cost.** Below a heap of 1.6 GiB, bursts on site ports get the retriable `NOT_ENOUGH_REPLICAS` sooner. While a shard is unavailable and the bound is a quarter full, a producer without idempotence waits up to 5 s for each request to it.
Many such connections together can still exceed the bound.

**Tests.** `ResourceBudgetTest.shouldFitHeldBatchesIntoASmallHeap` failed before the fix, and `ForwardedProduceTest.shouldSlowProducerWithoutSequencesInsteadOfRefusingItsBatches` stored 7 of 40 batches.
The two queues have no test of their own. The tester's script then stored all 1,080 batches once, and no node exited, in three runs.
