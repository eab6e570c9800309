# A stale producer after an increase that is no split stays open

**Found by** reasoning, as the limit of the [guard for splits](2722-stale-producers-after-a-split.md). As there, the older record must be delivered late, dropped or refused.

**Attempt.** That guard was extended to every key whose murmur2 shard under the previous count is this one. The test of `key-order-after-plain-increase` then passed.
But after an increase from 1 to 2 shards, one subscription made the stream refuse 31 of 100 keys of a producer with current metadata and librdkafka's default partitioner, and it would for as long as any subscription exists.
Such a topic has had only Kafka clients, so that breaks running producers for the sake of an order during one metadata refresh. The attempt was undone.

**Two histories.** In both, one producer's record of a key is acknowledged in shard 1, and then its record of that key and the same millisecond arrives in shard 0.

| History | The second record | Right answer |
|---|---|---|
| The producer uses murmur2, and had built that batch before its metadata refresh | Is the older one | Refuse it |
| The producer is current, and partitions round-robin or explicitly | Is the newer one | Accept it |

The requests are equal, since sequences count per partition and Produce names no metadata version. So even a shard that knew the other shards' keys could not decide.

| Other option, not built | Why not |
|---|---|
| Refuse for some minutes only | It still fails correct producers, and a larger `metadata.max.age.ms` defeats it. |
| Accept what CRC-32 puts into this shard | It passes half of the stale keys after an increase to 2 shards, and still refuses other partitioners. |
| Close the producers' connections, so that they refresh at once | It only shortens the window, and duplicates or loses the batches in flight of producers without idempotence. |

**Tests.** `SplitStateTest` has the expected failure, and `shouldAcceptOtherPartitionerAfterIncreaseThatIsNoSplit`, which the attempt failed.
