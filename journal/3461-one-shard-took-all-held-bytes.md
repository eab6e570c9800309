# One unavailable shard could take all held bytes

**Found by** a model's design review, by reading. It was not shown on real processes.

**Cause.** The batches that a node forwards, receives or holds for an election share one limit of 64 MiB. Producers that kept writing to a stalled leader filled it,
and every other forwarded batch, commands included, then got `NOT_ENOUGH_REPLICAS`.

**Fix.** `HeldBytes` counts bytes per shard, and refuses a batch of a shard that already holds more than three times what is free. One shard can take three quarters, and 48 leave 450 KiB.

**Rejected.** A fixed limit per shard: a dead node stalls dozens of shards at once, and a limit that is small enough for that refuses one producer's 16 MiB of pipelined requests.

**Not fixed.** `ShardBudgets` in `stream` has the same shape, with 16 MiB per loop.

**Test.** `HeldBytesTest.shouldLeaveSpaceBesideUnavailableShards`.
