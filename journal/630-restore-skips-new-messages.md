# After a restore, devices and groups skipped new messages

**Found by** the tester of the operator's tools (a model). After five nodes were restored from copies taken in turn, 70 of 200 new commands never reached
their devices, and a group skipped 60 of 1,000 new records.

**Cause.** The newest copies of a stream shard, a session shard and the controller had different ages. Cursors and group offsets lay beyond
the log's end, so the new records at those offsets counted as read.

**Fix.** The first leader after a loss asks every session shard and the controller for their greatest offsets (`LostOffsetSearch`), and covers those
with an empty record batch before it becomes ready. Lowering the positions instead would need an epoch in every stored cursor and reference.
`CompactionPass` assumed that a read ends with a record, and now passes over the empty batch.

**Cost.** After a loss, a stream shard takes no write until every session shard has answered. Skipped offsets count in lags and record counts.
A group offset more than 2^31 beyond the end is ignored, because a client may commit any number.

**Tests.** `LostOffsetsTest`; `AcceptedLossTest.shouldReportOffsetsThatStreamShardHasLost`. The tester's script then missed no command and no record.
