# One user could fill the memory for producers, transactional ids or joining members

**Found by** [a review](1406-one-client-fills-share.md) (a model), as `one-client-fills-share`.

**Rule.** A shared budget is charged to holders, and [the largest is refused first](3701-largest-holder-of-sessions.md).

| Budget | The holder | Fix |
|---|---|---|
| Unsaved members, and a coordinator's number of groups | The user who joined the group last | `MemberBudget` applies `HolderLimits`. No format changes. |
| Transactional ids | The user of the first InitProducerId, from cluster version 6 | `HolderLimits`. A full share also expired anybody's idle ids early. It now spares the holders with less than half as much as the requester. |
| A shard's producers | The user of the first batch, from cluster version 6 | See below |

**Producers.** An idle producer's row had 16 unused bits beside its epoch, so the holder is a 16-bit hash of the user's name, and a row still takes 34 bytes. `ProducerHolderPart` logs it once per producer.
A shard has no fixed limit to take percentages of, since it may use its reserved part or the shared half. So the holders that have larger ones above them get a tenth of the shard's equal part, without the first reply's delay.

| Rejected (reasoned) | Why |
|---|---|
| Counts that only the leader keeps | After each failover the filler would look small again, and take the allowance |
| A table of names per shard | It needs its own collection. A collision of hashes only makes two users one holder, as all were before. |

**Cost.** Each share can be exceeded by a tenth, 0.4% of the heap in all. A snapshot has about 10 more bytes for each user's producer. An authenticated batch costs one more copy of its descriptor and a hash lookup, which was not measured.

**Remains.** State from before version 6 is one holder, so its owner counts as small until it has filled the allowance. A transactional id of over 440 bytes gets no allowance in a shard.

**Tests.** The four cases of `UserBudgetTest` fail if larger holders are counted. `ProducerHoldersTest` and `StreamShardStateTest.shouldRestoreHoldersOfActiveAndIdleProducers` cover the stored holder. Nothing was run on real processes.
