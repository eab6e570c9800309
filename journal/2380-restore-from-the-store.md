# Restoring a cluster from the store

## Problem

The store had the streams' records, and nothing else: no names, users, offsets, sessions or snapshots. A restore needed a copy of every volume.
The goal is a new cluster from the store alone, at most five minutes old, whose parts agree, and in which no consumer skips a record unnoticed.

## The point

| Option | Verdict |
|---|---|
| One global cut, with barriers through every shard | One shard without a leader stops every backup, and the cut costs commits on the hot path |
| Ordered backups: readers first, then the streams | Needs a coordinator, and is as old as its slowest shard twice over |
| **Each part alone, restored as an accepted loss** | Chosen |

Every part is a committed prefix of its own log. That is what an accepted loss of disks leaves, and the rules for it exist: the controller skips stream ids,
producer ids, incarnations and epochs. The reported point is the oldest of the parts' times. A leader confirms its leadership, and a voter passes a barrier, before either states a time.

"The parts need no order" was too simple. These pairs needed a rule:

| Older part | Newer part | Without a rule | Rule |
|---|---|---|---|
| A group's offset | A shard whose log start has passed it | `OFFSET_OUT_OF_RANGE`, and `latest` skips unread records | The plan raises the offset |
| A child shard | The controller, which has completed the split | Retained messages of any age are missing | The plan repeats the hand-off |
| A held QoS 2 packet id | The device, which has released it | An equal message with that id is dropped | The ids are released. A true resend is then stored twice, which is rarer and loses nothing. |
| A stream shard | A session that is open in it | The publish is fenced | None: the gateway reopens the shard, and the next connection succeeds |

A shard's backup is what a rebuilt follower gets: a fresh snapshot, and the entries between its last uploaded range and that snapshot. A session shard needs only
the snapshot, and a compacted stream its whole disk log. An unchanged shard writes only a new head. Every voter backs up the controller, since the leader may have no store.
A write that the store corrupts fails its verification, but stays the latest key, so a reader that gets the same wrong bytes twice takes the previous one.

## Forming the cluster

- **Replicas load their own backups.** At first the command downloaded each node's shards. A storage node that skipped the command then voted with empty logs, and the new cluster needed the old node ids.
  Now the election itself is marked, and a replica stays closed until it has the backup. That also serves a deleted stream, and needs no second copy on the disk.
- **An empty listing proves nothing.** An unmounted directory has no backups either, so a shard starts empty only if the store has the source's node markers.
- **Equal logs stay in sync.** After an accepted loss, only the winner counts as intact. In random seeds 30 and 76 the winner lost power at once, and the restore waited for an operator.
- **The controller's state is imported, not copied.** The old nodes' addresses would make a rehearsal dial the original, and a commit's origin is an index of the old Raft log, which would outrank every rewind.
- **The import is in chunks, and applied at once.** One entry limited it to 3 MiB, and one record per group could mix the plans of two leaders. `BeginRestore` precedes the first registration,
  or nodes would keep incarnation 1, below those in the restored shards.

## Offsets

An accepted loss skips only the offsets of readers that it knows. After a restore, their positions are lost too. Kafka's epoch check would tell only some clients, and none that stores offsets elsewhere.
The gap is therefore 4,096 offsets per millisecond since the point, plus an hour's worth. A fixed gap would make two restores of one backup reuse each other's offsets.
The rule assumes that the restoring machine's clock is not over an hour behind. The price is a meaningless lag until a group has passed the gap.

The gap was first a count per shard. A leader that failed halfway left it short, every later accepted loss skipped it again, and it could not cover a stream that the backup lacked.
One end offset for all shards solves the three. With the last lost epoch, each replica also finds where its gap begins. So a position in it stays valid after retention, while an expired one
is still out of range, and compaction, which takes a bounded count of offsets per pass, jumps over it.

## Fencing and rehearsals

The command writes the next generation under `owners/`, so the old cluster's next check stops its writes and deletions. The restored cluster records that generation, and claims the one
after it, which only one cluster can. A rehearsal records none. Backup keys begin with the generation, so a late write of the old cluster is never the latest.
The old cluster is not stopped by the fence, because acknowledgments never depend on the store.

## A wrong alarm

A rehearsal's reader once got 108 of 400 records. The test's client had stopped at `NOT_LEADER_OR_FOLLOWER`, when the winner of the election handed over to the preferred replica.

## Not built

A shard that loses every replica in a running cluster could load its backup in the same way. An accepted loss would then wait for the store, and might meet the backup of a history that an earlier one gave up.
Session shards and compacted streams should upload increments.
