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
