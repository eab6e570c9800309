# The offsets of lost records counted as records

**Found by** the design review in [3352](3352-removed-group-counts-skipped-offsets.md). On real processes, after an accepted loss of 500 records, a group with 12 unread ones had a lag of 512, and its deletion reported 512.

**Cause.** The offsets that `LostOffsetSearch` skips were only in an empty batch, which no count reads.

**Fix.** From cluster version 5 the leader has the controller store `LostOffsets` before it skips them, and `SkippedOffsets` treats them as a restore's gap.
3352 expected a change to logs, snapshots and backups. None is needed: the controller stores only an epoch and the end, and each replica finds the start in its epoch history.
That start is right for whichever log survives a later election or loss, provided that every leader skips at least to the stored end. The report is fenced by the leader epoch, and a leader skips an end that it has reported even if the answer was a timeout.

**Cost.** One command and one component in version 5, and one controller round trip before such a shard is ready. A node without a replica shows a count that spans the range as unknown, as after a restore.
A loss from before version 5 has recorded nothing, and counts until retention passes it.

**Test.** `TieringLossTest.shouldNotCountOffsetsThatAcceptedLossSkipsAsUnreadRecords` counted 101 in place of 2. On real processes both figures above are now 12, also after a restart of all nodes.
