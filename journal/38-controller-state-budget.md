# 38: A budget for the controller's state

## The problem

The controller limited counts: 10,000 groups and 100,000 shards. Their product had no limit. With 9,900 groups on a stream of 360 shards, the
snapshot for a node exceeded the 32 MiB of a message, and each new leader exited when it tried to send it. With 5,000 groups a restart never ended: a node
asked for a snapshot with every heartbeat, five times a second, and the leader built a whole new one each time.

The simulator and the fault tests have a handful of groups on a few shards, so neither came near these sizes.

## Smaller state

An offset was a tree node, a `ShardId`, a `CommittedOffset`, a string and an origin: about 150 bytes by their layout, in every copy. `OffsetTable` packs a group's offsets
into arrays, at 20 bytes each or 48 with every optional column. The same arrays are the encoding between nodes. The stored formats did not change.
`GroupDirectory` is a sorted array. A persistent tree was considered, but copying 10,000 references takes microseconds.

## Admission

`StateAdmission` runs in the state machine, on the heap sizes that nodes register, so all voters decide alike. A check in the leader alone would
have had to count proposals in flight. Entries of version 0.1.0 know no heap and are replayed without a limit, so nothing that was acknowledged is refused later.

- **A group is charged for every shard of its streams** from its first commit. Charging per offset would admit a group and then refuse its commit in the next partition.
  It also bounds the lag and retention scans, which visit every such pair. A new stream is checked against the groups that already subscribe to its name,
  which would otherwise be a way around the limit.
- **New groups stop at 75%** of a limit and provisional ones at 90%, so a flood of new ids leaves room for established groups.
- **Five limits, not one.** The first version had one limit for everything in a group. A trial with 7,951 groups stored by 0.1.0 opened well, but at several times that limit,
  and a member that joins is growth: no consumer could have rejoined after the upgrade. Members and offset metadata now have limits of their own.

## Parts

1. **Raise the message limit.** It moves the failure, and one message still blocks the lane that replication shares.
2. **Send groups independently of the other metadata.** A failover would never wait for groups, but a new coordinator could act on stale groups, and a command's
   result promises that the images include it.
3. **Split one update into parts that take effect together** (chosen). The leader computes one part of about 256 KiB of heap per loop cycle, with eight
   unacknowledged. Changes in the meantime merge into the next update. A running transfer ignores requests for a snapshot, and restarts only after five
   heartbeats without progress.

The price of the third is that a new leader's first update waits for the groups: 48 parts at the limit of a 2 GiB heap. Its effect on failover time was not measured.

Ratis already sends its snapshots in 1 MiB chunks. They are now decoded on its thread instead of the loop, and a replay queues at most 256 KiB of entries ahead of the loop.
A batch of commands ends at a cost of 128 KiB, which is about 16 commands that scan all streams. The lag sample, the registration of its gauges and the retention check yield
by the work budget, and the HTTP API fetches groups in pages.

## Measurements

Three processes with 2 GiB heaps ran `dense` at 2,000 readings/s with `--interference new-groups`, and were then all killed and restarted. Each row is one run, on 32 cores
with a load average of about 45 from other work, so the times are upper bounds.

| Run | Groups served, refused | Command p99 | Elections, exits | Restart until synced | Live heap after it |
|---|---|---|---|---|---|
| 8 clients for 30 s, with the first version's single limit | 1,123 and 4,823 | 58 ms | 0, 0 | 9 s | 45 MB |
| 80 clients, 99,000 groups | 725 and 98,275 | 105 ms | 0, 0 | 14 s | 39 MB |
| 80 clients for 20 s on 0.1.0, restarted with this change | 7,951 and 0 | 289 ms | 0, 0 | 6 s, in 530 parts | 154 MB |

The longest loop cycle was 440 ms in the second run, and about 100 ms on an idle cluster on the same machine. It was not attributed.

`LargeStateTest` sends state above the message limit through a failover, a restart and a partition. On 678c74c both cases fail with "exceeds the message limit".
`StateAdmissionTest` covers each limit, and that a voter which
restores a snapshot decides as the others do.

## What remains in one task

Each of these is bounded by the limits above, but does not yield: applying one command of up to 2 MiB, the expiry of groups, the deletion of a stream's offsets, rebuilding the index of all
streams after a change, and an update's changed shards, users and rules. An entry must be applied whole before the next one, so slicing these needs a state machine that can pause.

## Independent review

Three processes with 2 GiB heaps, one run each. The load average from other work was above 100 before the changes and about 25 after them,
so the cycle times of the two columns are not comparable with each other.

| Input | Before | After |
|---|---|---|
| 9,000 joins of new groups with 250 kB subscriptions, never synced | `OutOfMemoryError` | Refused at 10 MiB; no election |
| 33,000 first joins of new groups with a 30-minute session | A stopped group with offsets could not rejoin | It rejoins |
| Members with distinct patterns of a million instructions, then a new stream | With 54 members, cycles of 10 and 14 s, and three nodes declared dead | Refused; 32 of the largest valid patterns cause no election |
| One LeaveGroup for 1,000 members of the consumer protocol | A cycle of 1.5 s, and a node declared dead | 16 ms, with one assignment and one save |
| One OffsetFetch for all groups of 360 offsets | A cycle of 490 ms | The Java admin client gets 700 groups in 1.5 s, by its own retries |
| 9,900 groups on 360 shards, through the Java admin client | | 728 served, and the rest refused |
| 4,096 characters of metadata on each of 360 offsets, in 50 groups | 1 served, 49 refused, no election | Unchanged |
| Deleting that stream at the limit of groups | No election | No election |
| A stream of 10,001 shards, and one of 10,000 | Both refused with the reason | Unchanged |
| Streams, 100 per request, until the replicas are refused | No election at 5,563 streams, with cycles of 180 ms. At 7,400 streams under the higher load, cycles of 1 s and a node declared dead. | Refused beyond about 7,750 streams. No election at a load of about 50, but cycles of up to 640 ms and 24 timeouts. See "Streams and shards at their limit". |

`MemberBudget` charges only what a coordinator holds beyond the saved state. Charging everything would let a failover push a node
above its limit, and exclude established groups. The total is counted again at each timeout check, so no removal can forget to release its bytes.
Patterns are now matched once per stream and yield by the work budget. A new coordinator answers `COORDINATOR_LOAD_IN_PROGRESS` until it has
matched them, because a partial result would revoke partitions.

In a profile at 5,000 streams, creating streams took half of the loop's samples, and over a quarter of that was splitting templates into levels.
Templates with different prefixes are no longer split, and a batch holds 8 such commands instead of 16.

The estimate of 48 bytes per offset is what a table with all its columns takes, so about 725 groups of 360 offsets is an honest figure for this share.
Kafka has no field for the reason of a refused commit; the node's log gives it with the remedy.

The limit of groups does not slow a failover. From killing the controller's leader until kcat saw a live leader for every shard of a stream
took 318, 421 and 292 ms without groups, and 280, 239 and 390 ms at the limit. The cycle of 440 ms above remains unattributed, but under the higher
load a cluster that had only just started showed 330 to 400 ms.

## Streams and shards at their limit

Three processes with 2 GiB heaps were profiled with Java Flight Recorder while streams were created, the controller's leader was killed and started
again, all nodes were killed and started again, and the streams were deleted. Creation was the reported case, but restarts were worse.
The simulator and the fault tests have a few streams of a few shards, and none of the following code charged the work budget, so they could not notice.

| Cause | Samples of the main loops | Change |
|---|---|---|
| Each vote rechecked all votes of its node. | 35% of a restart with 7,700 shards | Only the new vote is checked. |
| Each election or ISR change copied its stream's shard list. | 8% of that restart | `StreamTable` changes one mutable copy until the stream is read. |
| Each creation rebuilt the image and scanned all streams seven times, and again in every replay of the log. | 68% of a restart with 5,600 streams, and 30% of their creation | `StreamTotals` has running sums, and names and template prefixes have indexes. It is now 8% and under 4%. |
| Each `StateBudget` pooled all shards again for each image. | 17% of the creation | It visits only the changed streams. |
| Each image was passed to every replica. | 8% of the creation, and 15% of the deletion | Unchanged streams are skipped unless a node or the controller has changed. |
| Each session shard's answer to retention visits all streams. | 10% of the creation | It charges the work budget, so that few shards share a cycle. |

The topic resolver and the router's matchers are also updated instead of rebuilt. The voters admit and place exactly as before, so no stored format changed.
The indexes cost each voter about 300 bytes per stream, by their layout.

The first guess for `StateBudget` was its two sets per shard. Without them it still took 19% of the samples, so the cost was the traversal itself.

Each cell is one run, at load averages of 20 to 45 from other work. The longest cycle of a cluster that had only started was 70 to 190 ms.

| Case | Before | After |
|---|---|---|
| Creating streams of one shard | 5,600 in 51 s; longest cycle 122 ms | All 8,126 in 36 s, and the rest refused; 87 ms |
| Deleting them | 5,600 in 26 s | 8,126 in 28 s |
| Restarting one node, until it is synced | 15.6 s; 1,808 ms | 8.8 s; 490 ms |
| Restarting all nodes, until they are writable | 22.1 s; 1,891 ms | 9.4 s; 352 ms |
| Creating one stream of 7,700 shards | 403 ms | 348 ms |
| Killing and restarting the controller's leader with it | 1,080 ms | No longer than the creation |
| Restarting all nodes with it | 14.0 s; 2,100 ms, a second controller election, and a further node failure | 6.3 s; 462 ms, and neither |

The first four rows have default templates before, and the more expensive `site/{key}/NAME` after. With 8,126 streams, the 2,731 shards of a killed
controller leader had new leaders after 1.1 and 1.3 s.

`--interference new-streams` created 8,126 streams, had 74 refused and deleted all, beside 2,000 readings/s and 200 commands/s. In two runs the command p99 was
153 and 141 ms, with a maximum of 487 and 336 ms, and the longest cycle was 185 and 126 ms. No node exited or was declared dead, and no shard of the workload had an election.
The new streams had 13 and 12 elections. The second run sampled their causes: all were planned handovers. The first run missed the acknowledgment gate, with a p99 of 101 ms.

`StreamTableTest` and `StateBudgetTest` compare the incremental results with a full scan after random changes, and `TopicResolverTest` deletes and replaces templates
with common levels. They guard the new code; the old code was slow, not wrong. Seeds 0 to 199 of the simulator pass.

### What remains

- **A restarted node can be declared dead once more**, for about a second, when 8,126 templates have the same text before `{key}`. Those are still compared
  pairwise, and the probable cause is their replay after the node has registered. The node leads no shard then, and no election followed. It did not happen with 7,200 default templates.
  Two smaller replay queues were tried and not kept. With 32 KiB and a wait of 125 ms, the node was declared dead three times. With 16 KiB and the same
  wait of 1 s it was declared dead once, and the controller had two further elections, but that run met a load average of 135 and proves nothing.
- Each image still costs time linear in the streams, mostly to build its indexes and in the router. A client that creates streams without a pause keeps the main loops busy.
- The replication tick visits every replica, and all replicas of a new stream open in one task.
- Larger heaps admit up to 100,000 shards. That size was not run.

[Journal 42](42-loop-budget.md#dividing-the-remaining-tasks) has the later fixes of the restart and of the opening of replicas.

## The other limits

One run each, on the same processes. No node exited, there was no election, and no cycle exceeded 127 ms.

| Input | Result |
|---|---|
| 1,100 users | 1,000 created, and the rest refused with status 409 and the reason |
| 5,500 short rules, 100 per request | 4,900 added beside the initial ones, and the rest refused |
| 900 users, and 5,500 rules with names of 240 characters | 3,600 added, and the rest refused at 3,355,443 bytes |
| 400 groups, each with a member that has a subscription and an assignment of 20 kB | 154 saved, and the others' SyncGroup got `GROUP_MAX_SIZE_REACHED` |
| 300 groups with offsets in 200 streams | 254 admitted, which makes 50,800 pairs. Each node exported exactly 10,000 series of the lag gauge. |

The holder gauges were not driven to their limit.
