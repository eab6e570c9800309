# KafkaJS stopped at the offsets that a restore had skipped

**Found by** the tester of the recovery fixes (a model). At [the empty batch](630-restore-skips-new-messages.md), an idle KafkaJS 2.2.4 consumer sent 894 Fetches in 15 s,
against 7 without it. When the next batch exceeded `maxBytesPerPartition`, it read 20 of 40 records and reported no error.

**Cause.** KafkaJS does not advance over a batch without records. That batch satisfied `min_bytes`, and counted as the one batch that a Fetch gets above its limits.

**Fix.** A Fetch that starts at an empty batch reads, or waits, from its end. It gets the empty batch only if no record follows, so that other clients still reach the partition's end.

**Test.** All four cases of `SkippedOffsetsFetchTest` fail without the fix.
