# A replay starved the cached partitions of the same Fetch

**Found by** the tester of clients and connectors (a model). A consumer got 9 of 500 recent records in 60 s, beside 283,000 from disk.

**Cause.** Disk reads took the whole response limit.

**Fix.** Up to half of the response is reserved for the cached records that the first round has found. This does not depend on the order of the
request, so neither kind can starve the other. The tester's script got all 500 in 3.7 s, beside 282,500 from disk.

**Test.** `FetchHandlerTest.shouldShareResponseBetweenCachedRecordsAndReplayFromDisk`.
