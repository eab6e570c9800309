# A parent refuses a producer's moved keys while subscribers could get them

**Problem.** A stream that producers write and devices read cannot be [split](2460-growth-by-handoff.md), but that decision used the facts of its moment. If the first producer or the first
subscriber appeared within one metadata refresh afterwards, an older command could go to the parent and reach the device after a newer one in the child.

**Some write must fail.** A producer can hold an older batch for the parent for any time, while its newer one is in the child and must be delivered. A batch cannot change its partition,
and a Produce request names no metadata version. So the older record is delivered late, dropped after its acknowledgment, or refused.

**Rule.** No subscription includes a Kafka record that a parent has appended after the hand-off of its key.

| Option | Outcome |
|---|---|
| Refuse moved keys in every split stream | Simplest, but it fails producers that no subscriber depends on. |
| Refuse for some minutes after a split | A new time window, which any larger `metadata.max.age.ms` defeats. |
| Accept a record that CRC-32 puts into the parent, for librdkafka's default partitioner | One stale key in `shard_count` would pass, and half of them after a split of one shard. |
| The parent refuses only keys that a child has already stored | Exact for any partitioner. It needs state per key, a round trip for each key's first record, and a moving hand-off offset in every session shard. Not built. |
| Refuse moved keys while the stream may have subscribers | Chosen. |

The validator marks a batch that has a key whose murmur2 shard descends from this one. Three details close the races:

- The parent's metadata may lack a new read intent. So a subscription's barrier also switches the refusal on, and first waits for the commit of moved records.
- The parent may not know of the split while the child already leads. So a child takes no Kafka batch before the hand-off.
- `INVALID_RECORD` makes no client refresh its metadata, so it would fail for five minutes. The first answer is therefore `LEADER_NOT_AVAILABLE`.
  `NOT_LEADER_OR_FOLLOWER` would not do, because a site port retries that one itself.

**Cost.** On a split stream with subscribers, a producer that does not partition by murmur2 is refused for the keys that it happens to put into their former shard: about 4% of them
after a split from 6 to 12. The error names the setting. A split of `commands` stays refused once it has a producer, because each stale producer would lose a batch per parent.
An increase that is no split has no such guard: there, one wildcard subscription would break the producers of an ordinary Kafka topic.

**Evidence.** `StreamGrowthIT` has a Java producer. The focused scenario `stale-producer` failed in 24 of 24 seeds without the refusal, in 8 of 32 without the barrier's part, and in 7 of 32 without the child's wait.
Its first versions needed neither of those two: the parent shared its nodes with the session shard, and the client sent nothing during the parent's election.
