# A gateway buffered one large publish per shard

**Found by:** the tester of MQTT ingestion (a model).

**Symptom:** 360 publishes of 1 MiB to 96 shards exhausted a heap of 384 MiB.

**Cause:** An empty channel admitted a publish of any size, so the bound grew with the number of shards.

**Fix:** A publish that exceeds an equal share per shard also needs room in the whole buffer, and waits for it in arrival order. A
limit for all sizes would let unavailable shards stop the small readings of the others.

**Cost:** While several unavailable shards hold the whole buffer, large publishes to the other shards wait too.

**Test:** `PublishClientTest.shouldBoundLargePublishesToManyShardsAndAdmitSmallOnes`,
`BufferBudgetTest.shouldHoldOnlyLargePublishesWhileSharedPublishBufferIsFull`.
