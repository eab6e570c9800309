# A shard that was added after an accepted loss stopped its nodes

**Problem.** Such a shard's log id has a generation. Recovery removed it before choosing the shard loop, and the store's check of ownership did not.
With several loops, all three nodes exited at the `CreatePartitions`. The module tests have one loop. No release has the bug.

**Rule.** `SharedStore` derives the owner once, from the shard, for both uses (`SharedStoreTest`). The scenario `restored-controller` failed 2 of its first 4 seeds.

**Remains.** `onelog log` names such a log by its stored id, such as `5-481230849`.
