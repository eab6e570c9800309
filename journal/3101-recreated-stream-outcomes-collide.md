# Old outcomes answered the commands of a recreated stream

**Found by** a model tester. After `commands` was deleted and created again, a command that was never sent matched an old `delivered`.

**Cause.** An outcome names a stream, a shard and an offset. Offsets continued across a deletion only if a group had read the stream.

**Fix.** `DeletedTopics` also remembers a name whose stream had outcomes, at its deletion or when they are switched off. A range starts no lower than the base offset.
A stream id in each event was rejected: a producer does not learn it, and existing readers would ignore it.

**Cost.** `Topic.hasOutcomes` in cluster version 4. Such a name never starts at 0 again, and its new shards wait for the ends of the old ones. The bound of about 4,000 names applies.

**Test.** `SealRulesTest.shouldContinueOffsetsThatOutcomesHaveNamed`.
