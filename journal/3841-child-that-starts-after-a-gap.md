# A restored child whose log starts after the gap reordered or reset its group

**Found by** random seeds that [mix splits, deletions and restores](3844-seeds-mix-features.md), the first two in about 3% and 2% of those seeds.

A child that has no backup, or whose log start retention has moved across a restore's gap, starts at the end of that gap. Three rules took its base for its start.

| Effect | Cause | Fix |
|---|---|---|
| A group that was reset to the earliest offsets read the child before the parent, so its keys were out of order. | ListOffsets gave the end of the gap, and only a reset to the base stores a waiting offset. | The earliest offset is the base if only gaps separate that from the log start. |
| A follower answered `OFFSET_OUT_OF_RANGE` to a Fetch that it had held until the group's wait ended. With `auto.offset.reset=latest`, the group skips the child's records. | The Fetch skipped the gap only from the base on, and a waiting offset is below that. A leader hid this, because it inspects twice. | It skips from the greater of the two. |
| A later restore of the cluster ended a group's wait in such a child, so its keys were out of order. | The restore raises each offset to its shard's log start. | It does so only if the shard has deleted records. |

**Cost.** End minus earliest includes the gap in such a child, as in any shard that has records from before the restore.

**Test.** `RestoredChildTest.shouldHoldGroupInChildWhoseLogStartsAfterGap`. It fails without each fix. Three earlier versions of it passed without the second one: they fetched from the leader, or after the wait.
