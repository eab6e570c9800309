# Three cases that growth leaves open

All three options were reasoned, and none was built.

| Case | Option | Why not |
|---|---|---|
| A group that replays from the earliest offsets reads parent and child side by side | Give it waiting offsets when a reset includes both | A replay job that commits only at its end would never get the children. A stall ranks above the order. A group without offsets cannot be held at all, since OffsetFetch does not tell its `auto.offset.reset`. |
| After an increase that is no split, a stale producer reorders a key for a later subscriber | Refuse the key in its former shard, as [a parent does](2722-stale-producers-after-a-split.md) | Such a topic has had only Kafka clients, with any partitioner. Their batches equal stale ones, and would be refused for ever once a device subscribes. |
| A group that has read a parent's last record never commits it | End the wait after a timeout | The broker cannot tell that group from a slow one, because a Fetch names no group. |

Later attempts took up the [first](3371-reset-waits-for-parents.md), the [second](3373-stale-producer-after-plain-increase.md) and the [third](3370-uncommitted-parent-stalls-children.md).
