# A size limit that was not exceeded let compacted records expire early

**Found** by a model that read the code, and reproduced by the fixer (a model). After compaction was switched off and `retention.bytes` was set to 1 GiB, a small topic
lost a compacted record before its timestamp was `retention.ms` old. The record's timestamp was ahead of its append.

**Cause.** `StreamShard.findLogStartLimit` holds the log start while a compacted record is recent. So as not to block deletion by size, it held nothing once any size limit was set.
The compacted records then expired by the age of the next segment.

**Fix.** The hold always applies to deletion by age. `RetentionEnforcer` passes it only as far as the size limit alone requires.

**Cost.** Such a topic keeps its segments until its newest compacted record expires or the size limit is exceeded.

**Tests.** In `CompactionTest`, `shouldKeepCompactedRecordsUntilTheyExpireWhenCompactionIsSwitchedOff` with a size limit, and `shouldDeleteRecentCompactedRecordsAboveSizeLimit` for the opposite case.
