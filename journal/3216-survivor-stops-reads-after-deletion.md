# A sole survivor stopped serving reads once retention had deleted records

**Found by** the simulator, in 1 of about 220 seeds: a consumer got `KAFKA_STORAGE_ERROR` until the outage ended.

**Cause.** A leader without a follower commits its log start through the controller, and cannot log it. Its state then counted as outdated, as a follower's does that may lack a compaction's chunks.
It could name no earliest offset, and failed reads of deleted offsets instead of refusing them.

**Fix.** An elected leader that has applied its whole log is current. It has every entry that precedes a log start.

**Test.** `RewindDuringDeletionTest.shouldServeReadsAfterDeletionThatOnlyControllerHasCommitted`.
