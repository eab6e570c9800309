# A shard with one dead replica and one full disk was not repaired

**Found by** the author of [2261](2261-self-repair.md) (a model), as a remaining gap. Such a shard refused writes for the 30 minutes of `repair_delay`, although other nodes had room.

**Cause.** The planner counted every live replica as a partner for commits.

**Fix.** The rule: a shard that cannot commit records gets a new replica at once. From cluster version 6, `LoadReport` says whether the node refuses records, and the planner leaves such nodes out of the quorum,
the leader too. While a storage node is dead, each report starts a new plan. A full node is no destination either, also if its `min_free_bytes` exceeds a tenth of the disk.

**Rejected.** Taking a disk above 90% for full needs no new field, but each restart beside such a disk would start copies.

**Cost.** One component in version 6. A restart beside a full disk starts copies, which are turned back when the node has caught up.

**Tests.** `SiteTest` and `RepairPlannerTest`, `shouldRepairAtOnceIfOneOfTwoLiveReplicasHasFullDisk`.
