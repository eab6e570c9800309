# A blocked will held its device's publishes to every shard

**Found by** a review of the journal and the documents (a model).

**Cause.** A new connection could publish nothing until the previous will was committed, although order is promised only within a shard.

**Fix.** Once 0.3 s have passed and no drain is left, the leader names the topics of the due wills, and the gateway holds only publishes to their shards.
The deletion of its stream can move a will to a shard that the successor has written to, so a shard now refuses a superseded will.

**Test.** `WillTest.shouldDeliverCommandsAndHoldOnlyShardOfBlockedWill`, `PublishTest.shouldHoldOnlyPublishesToShardOfDueWill` and
`ConnectionOrderGuardTest.shouldRecognizeWillThatNewerConnectionHasSuperseded`.

**Limit.** A connection's packets are handled in order, so those behind a publish to the will's shard wait too. Their acknowledgments would wait in any case.
