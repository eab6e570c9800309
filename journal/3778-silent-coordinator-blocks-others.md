# One unavailable coordinator blocked all new transactions of a shard loop

**Found by** a model's review of the design, and reproduced in the simulated runtime.

**Cause.** The batches that await their coordinators share 16 MiB for each shard loop, and those of one coordinator could take all of it.

**Fix.** A coordinator whose batches hold over three times the free bytes gets no more, as `HeldBytes` does for shards.

**Cost.** One coordinator's batches are refused retriably from 12 MiB on.

**Test.** `TransactionalProducerMemoryTest.shouldLeaveMemoryBesideBatchesOfSilentCoordinator` failed before the fix.
