# A failover left the record ends of lost records

**Found by** the fix in [3538](3538-lost-records-hold-child.md), which left it open: if a leader gave up a parent's unreadable last records and failed before its report, groups waited in the children for ever.

**Cause.** A new leader verified the stored ends only if its epoch or a gap showed a loss, and this loss leaves neither.

**Fix.** From cluster version 5, every leader of a parent verifies them. 3538 rejected that for its reads, but the search usually ends at the first batch that it reads. A cluster that was affected before version 5 is corrected when it finalizes the upgrade.

**Cost.** Two reads of up to 128 KiB per parent, split and leadership, possibly from the object store, until retention passes the split. No write waits for them.

**Test.** `SplitAfterDamageTest`, with a failing leader, failed before the fix. It submits the old ends again, which is the controller's state if the report is lost.
