# `group_removed` reported a lag that was up to 5 s old

**Found by** a tester (a model). A group that was deleted right after committing every record was reported with 100 unread records, and one with 100 new unread records was not reported.

**Cause.** `GroupLagMonitor` reported the lag of its previous periodic sample.

**Fix.** When a group leaves a node's image, the node samples its shards and compares them with the group's last offsets.

**Tests.** `GroupProtectionIT.shouldReportLagAtTimeOfDeletion` and `GroupDirectoryTest`.

**Cost.** One pass over the groups per new image, and one sample of the replicas per batch of removals.

**Limit.** A node that receives the last commit and the removal in one update, as after a disconnect, uses the offsets before that commit.
A shard without a leader at the removal is not counted: the fix's tester (a model) deleted 600 groups during leader moves, and the metric counted 177,705 of 178,200 records, where be27a1b2 was exact.
In both versions those removals left at most 60 log lines per node. These cases have no test: time ran out.
