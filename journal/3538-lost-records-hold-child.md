# A group waited for ever for a parent's lost records

**Found by** a model tester, on real processes: after an accepted loss of a parent's offsets 40 to 80, a librdkafka group at offset 40 got no record of the child, in 3 of 3 runs.

**Cause.** The controller stored a parent's [record ends](2723-groups-wait-for-records.md) once, although records can be lost afterwards. A client need not commit a position without a record,
and [no timeout](3532-timeout-reorders-slow-group.md) ends the wait.

**Rule.** The stored ends are those of the records that the parent has now.

**Fix.** From cluster version 5 a report replaces the stored ends. `RecordEndReporter` repeats its search in each leadership that follows a restore or an accepted loss, and when an operator gives up unreadable entries.
It reports whenever the stored ends differ from its result, so it also corrects a deposed leader's late report, and ends that an earlier restore or loss has left stale. No format changes.

| Way in which the awaited record can go | Result |
|---|---|
| An accepted loss of the log's end, also after `node restore` | Fixed: the leader's epoch shows the loss |
| `restore --latest` with a parent's backup from before the hand-off | Hung too; fixed. The restore of a cut or of a deleted stream takes the same path. |
| An accepted loss of unreadable entries under a serving leader | Hung too; fixed |
| A lost commit marker, whose transaction is then aborted | The same search finds the lower `read_committed` end (by reading) |
| Retention and DeleteRecords | Not affected: `ParentWaits` polls the log start |
| Trailing markers and aborted records | Not affected from version 4, whose ends exclude them |
| Compaction | Refused on a split stream |

| Other option, not built | Why not |
|---|---|
| The controller clears the ends when it stores lost offsets or a gap | It misses unreadable entries, lost markers, a deposed leader's report, and ends that are already stale. |
| Every leader of a parent repeats the search | Every failover of a split stream would read old records, possibly from the object store. |

**Cost.** After a restore or an accepted loss, each new leader of a parent does such a search once per split.

**Still open.** Before version 5 the ends cannot be replaced. No log entry or epoch records the loss of unreadable entries, so a leader that fails within about 0.5 s of replacing them leaves the old ends.
A new record in the parent, or a reset of the group, ends the wait in both cases.

**Tests.** `SplitAfterLossTest`, `SplitAfterDamageTest` and `GrowthRulesTest.shouldReplaceRecordEndsFromVersion5` failed before the fix. The first also shows that the group still waits for a record that has survived.
In the tester's script, the group now gets the child's record (one run).
