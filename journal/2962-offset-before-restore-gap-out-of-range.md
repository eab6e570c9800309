# A position before a restore's gap was outside the log

**Found by** a model tester. After a restore of a stream that may delete unread records, a Sarama group that had read everything skipped 160 of 160 new readings.

**Cause.** Retention moved the log start across the gap. Fetch forgave the group's position, but Sarama first compares it with the earliest offset, as it did [after a split](2950-waiting-offset-out-of-range.md).

**Fix.** The earliest offset is that of the lowest group which only the gap separates from the log start. The coordinator cannot raise the committed offset instead, because only a replica knows where the gap starts.

**Cost.** Until that group commits again, end minus earliest includes the gap, as it does when the group holds the log start.

**Test.** `RestoreTest.shouldServePositionInGapThatRetentionHasPassed`.
