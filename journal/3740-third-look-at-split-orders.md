# A third look at the open orders of splits

A model looked for designs that [3371](3371-reset-waits-for-parents.md) to [3373](3373-stale-producer-after-plain-increase.md), [3532](3532-timeout-reorders-slow-group.md) and [3536](3536-four-orders-that-stay-open.md) had missed. The options below were reasoned, and none was built.

## `split-reorders-for-replay`

The earlier proofs say that the broker cannot tell whose fetch to hold. A stronger one does not need that. Suppose it could, and take two new groups with `earliest`, whose members have fetched all of the parent:

| Group | Its member | Right answer for the child |
|---|---|---|
| Commits after processing | Has yet to process the parent's records, while another member has the child | Hold until the commit |
| Never commits | Has processed them | Serve it |

Their requests are equal until the first one commits, which may take any time. So a broker that orders the first stalls the second for ever.
The second is no exotic job: `kafka-console-consumer --from-beginning` joins a generated group with `enable.auto.commit=false`. A reset, or an earlier commit, is the only sign that a group commits, and both already give it a waiting offset.

| New option | Why not |
|---|---|
| Lead a parent and its children on one node, and hold the child while the same Fetch is behind in the parent | It needs neither a name nor a commit. But clients leave a partition out of a Fetch while they have its records buffered, the two may have different members, and a split would add no node to a key range. |
| Serve a moved key's old records in the child, at the reserved offsets | The parent must still serve them to the groups that are in it, and cannot tell those from the replay, which would get them twice. |
| Attribute a ListOffsets to the group whose member has that address and client id | It stalls the second group above, and any reader on that host with a default client id. |

## `deleted-offset-ends-parent-wait`

| New option | Why not |
|---|---|
| Serve a parent's fetch below its log start from there, so that every group reads the rest and commits it | A consumer with `auto.offset.reset=none` would miss deleted records without an error, which is worse than their order. |
| Append a control batch to the parent, so that a client which has reset to the end commits | Only some clients commit behind one, and [old ones crash on it](3004-fetch-shapes-crash-clients.md). |
| Wait without a limit | A group with `latest` stalls while its parent is idle, which is [2952](2952-group-waits-for-deleted-records.md) again. |

## The other rows

| Row | Result |
|---|---|
| `uncommitted-parent-holds-child` | It is the same pair of groups, after a first commit. A commit that the client itself fails during a rebalance never reaches the broker. |
| `key-order-after-plain-increase`, `split-refuses-other-partitioner` | They are the two answers to the equal requests of 3373: one accepts a stale batch, and the other refuses a current one. Each stream must have one of them. The second had no test, and now has an expected failure in `SplitStateTest`. |
| `split-empty-child-never-ends` | A control batch below the base would move the consumer without an invented value, but it is what crashes those clients. |
