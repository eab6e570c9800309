# A command without a timestamp expired at once

**Found by:** the tester of delivery (a model).

**Symptom:** With a message expiry of 15 minutes, 0 of 20 acknowledged commands with the timestamp -1 were delivered.

**Cause:** Expiry took -1 for a time in 1970.

**Fix:** Such a record expires from the maximum timestamp of its entry, in deliveries and in the retained table. The leader
already set that to the append time if no record had a timestamp, and now does so if any has none. No format changes.

**Test:** `DeliveryTest.shouldCountExpiryOfRecordWithoutTimestampFromItsAppend` and
`AppendTimeTest.shouldExpireRecordWithoutTimestampFromItsAppend`.
