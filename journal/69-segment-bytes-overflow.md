# A large `segment.bytes` stopped the cluster

**Found by:** the tester of the Kafka front end and that of storage (both models).

**Symptom:** With `segment.bytes` of 2^63 - 1, one record made the nodes exit, and again at every start.

**Cause:** The limit for the segments of a long log, 16 times the setting, overflowed, and `Math.clamp` threw.

**Fix:** `SegmentList` clamps before it multiplies, so every value works, stored ones included.

**Test:** `DiskLogStoreTest.shouldAppendWithLargestSegmentSize`.
`StreamSettingsIT.shouldServeStreamWithLargestValueOfEverySetting` covers the other topic settings.
