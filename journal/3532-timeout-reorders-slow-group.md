# A timeout gave a slow group the children out of order

**Found by** the design of [3370](3370-uncommitted-parent-stalls-children.md), which ranked progress above order.

**Rule.** No answer depends on a time window. A group's wait ends by its commit, by the deletion of the records, or by an operator's reset.

**Fix.** `parent_commit_timeout` is 0 by default, which sets no limit. The two histories of 3370 still cannot be told apart, so one of them must stall or lose its order.
A stall is visible and can be ended; a wrong order is neither. The child's leader logs a warning that names the group after a minute without progress.
The setting stays for clusters whose jobs never commit.

| Other option, not built | Why not |
|---|---|
| Fence the members after a timeout, so that they read and commit the parent again | It discards the work of a job that commits rarely, and does not help one that never commits. |
| Count a commit that a rebalance has refused | Its sender may have lost the parent, whose new reader would then deliver old records beside the child's. |

**Cost.** A group that never commits the parent's last record never gets the child: a job that commits only at its end, or one that does not repeat a failed commit while the parent stays idle.
It skips nothing, since a parent's records expire before its children's.

**Tests.** `SplitGroupsTest.shouldHoldGroupWithoutCommitInParentForAnyTime` failed before the fix. The tests of the timeout moved unchanged to `SplitWaitTimeoutTest`.
On real processes, groups of the Java client, librdkafka and kafka-python that never committed had all 110 records of the children after 11 minutes before the fix, and none with it.
Restarted with commits, each then read all 400 records in order.

**Still open** (`deleted-offset-ends-parent-wait`). The [20 s wait](2952-group-waits-for-deleted-records.md) of a group whose next record is deleted is a time window too.
Without it, a group with `auto.offset.reset=latest` would stall although it commits all that it reads, while retention is already deleting its unread records. Its requests equal those of a slow group with `earliest`.
