# A converted batch was overwritten before its append

**Found by** the tester of the Kafka front end (a model). With `compression.type` set and one producer sending old timestamps, about 55 of
2,000 acknowledged records were replaced by copies of others, and leaders exited.

**Cause.** `ProducerBatchHandler` kept a view of the loop's `BatchConverter` buffer. A batch with an old timestamp flushes the open entry
first, and the flush uses the same converter.

**Fix.** The handler takes an owned copy from `convertToOwnedBatches`, as the validator does. The other users of the loop's converter,
record reader and scratch batch finish with their view before any flush.

**Test.** `BatchSettingsTest.shouldKeepConvertedBatchThatFlushesTheOpenEntry`.

**Cost and limits.** One more copy of each batch in a topic with `compression.type` or `LogAppendTime`.
