# After a failover, UNSUBACK said that a subscription did not exist

**Found by** the tester of request histories (a model). One killed node gave 18 to 26 of 200 clients the reason code 0x11.

**Cause.** The gateway replays its pending call, and the first attempt had already removed the filter.

**Fix.** An UNSUBSCRIBE has a call number. The new operation `RecordUnsubscribe` logs its answer ahead of the removals, and the session
keeps the latest one until it disconnects.

**Test.** `SubscribeTest.shouldReportRemovedFiltersWhetherOrNotFailoverKeepsUnsubscribe`.

**Cost and limits.** A connection that has unsubscribed holds one small record with a bit per filter, which the memory budget does not
count.
