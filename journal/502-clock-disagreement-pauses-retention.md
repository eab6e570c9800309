# Retention paused although a record had expired by every clock

**Found by** a review of the documented limits (a model). With three clocks 10 s apart, a retention of 15 s deleted nothing in a minute.

**Cause.** Retention used the time of the last agreement.

**Fix.** Without agreement it uses the latest time that a majority of the sources has reached, and at most the node's earliest bound. A source
counts with its wall clock, or with its monotonic clock if it has seen an agreement itself. One wrong host cannot raise that time.

**Test.** `ClockStepTest.shouldDeleteRecordsThatHaveExpiredByEveryClockWhileClocksDisagree`.
