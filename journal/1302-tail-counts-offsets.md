# 1302: `tail --last N` printed fewer than N records

**Found by** the tester of the operator's tools (a model), as a lead. It was reproduced on real processes, after an accepted loss and in a compacted stream.

**Cause.** A negative offset of an HTTP read was subtracted from the commit offset, but restores, accepted losses and compaction leave offsets without records.

**Fix.** `TailOffsetSearch` counts records in windows of offsets, from the end backwards. A page starts no further search once its searches have
read 16 MiB or made 256 reads; the remaining shards keep their negative offset for the next page.

**Cost.** The last records are read at least twice.

A longer search spans pages ([1621](1621-long-tail-counts-offsets.md)).

**Test.** `TailAfterLossIT`, `AdminCommandsIT.shouldTailLastRecordsOfCompactedStream` and `TailOffsetSearchTest`.
