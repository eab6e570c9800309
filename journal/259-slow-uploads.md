# Concurrent uploads never finished

**Found by:** the tester of MQTT ingestion (a model).

**Symptom:** None of 1,000 uploads of 256 KiB at 32 KiB/s was acknowledged in 150 s.

**Cause:** The budget closed the largest buffers, which were nearest to completion, and the resends kept their number constant.
The Kafka budget closed the oldest and largest, with the same effect.

**Fix:** Both budgets close the oldest growing frames last, up to half of the limit (`IncompleteFrame`). A frame stops counting as
growing after 5 s without a byte, or sooner if it arrived in a burst. Reserving memory from the header was rejected, since a few
bytes from stalled clients could then block all uploads.

**Test:** `BufferBudgetTest.shouldFinishConcurrentUploadsThatTogetherExceedLimit`,
`ClientConnectionTest.shouldKeepOldestGrowingRequestWhenMemoryIsExhausted`.
