# Passes deleted records by a retention that had been raised

**Found by** the tester who followed up earlier leads (a model). After `retention.ms` went from 1 s to 7 days, all 25 partitions whose pass
was still queued lost their records.

**Cause.** A pass kept the settings with which it was queued. A finished pass did too, for as long as a hold delayed its effect.

**Fix.** A pass ends when the settings become stricter than its `RemovalAges`. Its result logs them, and the log start does not advance on a
result that the settings no longer allow. The next pass starts again from the served records.

**Test.** `CompactionRemovalTest.shouldApplyLongerRetentionToRunningPass` and `shouldApplyChangedSettingToHeldRecordsThatPassHasExpired`.

**Cost and limits.** The results of earlier releases have no ages, and stand.
