# `log export` printed deleted records like live ones

**Found by** the tester of the operator's tools (a model). After DeleteRecords of 60 of 100 records, the export of a stopped node had
all 100 as committed. An operator who publishes again what the cluster lacks would revive them.

**Cause.** The export knew only the start of the first segment, and not the committed log start.

**Fix.** `OfflineShard` takes the log start from the snapshot and the committed `LOG_START` entries. A record below it that compaction has not kept gets
`is_deleted`. It is still printed, because the export is also the only way to recover from a mistaken deletion.
The tester's script counts lines, so it still fails; its description accepts the mark.

**Test.** `LogExportIT.shouldMarkDeletedRecordsThatRemainInSegments`.

**Cost.** `log export` and `log verify` read the entries after each shard's snapshot twice.
