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
| Streams, 100 per request, until the replicas are refused | No election at 5,563 streams, with cycles of 180 ms. At 7,400 streams under the higher load, cycles of 1 s and a node declared dead. | Refused beyond about 7,750 streams. No election at a load of about 50, but cycles of up to 640 ms and 24 timeouts. This remains open. |

`MemberBudget` charges only what a coordinator holds beyond the saved state. Charging everything would let a failover push a node
above its limit, and exclude established groups. The total is counted again at each timeout check, so no removal can forget to release its bytes.
Patterns are now matched once per stream and yield by the work budget. A new coordinator answers `COORDINATOR_LOAD_IN_PROGRESS` until it has
matched them, because a partial result would revoke partitions.

In a profile at 5,000 streams, creating streams took half of the loop's samples, and over a quarter of that was splitting templates into levels.
Templates with different prefixes are no longer split, and a batch holds 8 such commands instead of 16. Each still scans all streams.

The estimate of 48 bytes per offset is what a table with all its columns takes, so about 725 groups of 360 offsets is an honest figure for this share.
Kafka has no field for the reason of a refused commit; the node's log gives it with the remedy.

The limit of groups does not slow a failover. From killing the controller's leader until kcat saw a live leader for every shard of a stream
took 318, 421 and 292 ms without groups, and 280, 239 and 390 ms at the limit. The cycle of 440 ms above remains unattributed, but under the higher
load a cluster that had only just started showed 330 to 400 ms.
