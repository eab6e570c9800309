# A long tail search skipped records after a change of leader

**Found by** the tester of [1621](1621-long-tail-counts-offsets.md) (a model), as a regression. A read of the last 50,000 of 100,000 records returned a token. After 60,000 more records
and a rolling restart, the token no longer led to offset 50,000.

**Cause.** The token contained N, and a leader without the search's progress counted from the current end. That attempt is undone.

**Fix.** The token contains the start offset that results if the uncounted offsets have no gaps, and such a leader starts there. That is the result from before 1621, or a closer one.

**Still open** as `interrupted-tail-counts-offsets`: with gaps, that offset yields too few records. An exact result needs both an offset and a count, which do not fit into the 53 bits of
a JSON number. A second field in the API was not attempted, for lack of time. A search that would start at offset 2^46 or above is not suspended, and counts in the same way.

**Tests.** `TailOffsetSearchTest.shouldCountFromOriginalEndIfProgressIsLost`, and `shouldFindRecordsBeforeGapIfProgressIsLost`, expected to fail. The tester's case passes on real processes.
