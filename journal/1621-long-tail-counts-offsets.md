# A long `tail --last N` printed too few records

**Found by** the author of the fix of [1302](1302-tail-counts-offsets.md) (a model), as its limit.

**Cause.** To meet the query's timeout, a search ended after 16 MiB or 1,024 reads, and took each earlier offset for a record.

**Fix.** The search is suspended there instead. The leader keeps its progress in `SuspendedSearches`, and returns a negative token in `next_offsets`. Another leader
starts at the offset that the token contains ([1743](1743-tail-search-restarts-at-new-end.md)). No format changes.

**Cost.** A shard's first record is printed only after all N have been counted. During an upgrade, a leader of an earlier release takes a token for the start of the log.

**Test.** `TailOffsetSearchTest.shouldFindRecordsBeforeGapBeyondScanLimit`. On real processes, `--last 4700` printed exactly the last 4,700 records of each of
4 compacted shards, whose gap lay 45 MB before the end.
