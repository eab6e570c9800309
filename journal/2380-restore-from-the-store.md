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
producer ids, incarnations and epochs, and a stream shard skips the offsets that sessions and groups refer to. So the parts need no order. The reported point is the oldest of their times.
A reader that is older than its stream gets records again, and one that is newer continues after the gap. A change after the point may be present in one part and absent in another.

A shard's backup is what a rebuilt follower gets: a fresh snapshot, and the entries between its last uploaded range and that snapshot. A session shard needs only
the snapshot, and a compacted stream its whole disk log. An unchanged shard writes only a new head with the time. Backups run every two upload intervals, and the collector keeps every
range that the latest one lists. Every voter backs up the controller, since the leader may have no store.

## Forming the cluster

- **Logs are loaded before the node speaks.** A leader that seeded its followers could die halfway, and a follower with half a log would win.
- **Nodes need not agree on a backup.** All backups of a shard are prefixes of one log, and the first election takes the greatest of all replicas. A shared plan would have needed a write, which a rehearsal cannot make.
- **The controller's state is imported, not copied.** The old nodes' addresses would make a rehearsal dial the original, and a commit's origin is an index of the old Raft log, which would outrank every rewind.
- **The import has three records.** The first design had one, after the nodes had registered. They would have kept incarnation 1, below those in the restored shards. `BeginRestore` now
  precedes the first registration. Groups are separate, because an entry has at most 3 MiB.

## Offsets

An accepted loss skips only the offsets of readers that it knows. After a restore, their positions are lost too. Kafka's epoch check would tell only some clients, and none that stores offsets elsewhere.
Each shard therefore skips 4,096 offsets per millisecond since the point, plus an hour's worth. A fixed gap would make two restores of one backup reuse each other's offsets.
The rule assumes that the restoring machine's clock is not over an hour behind; at a tenth of that append rate, the margin is ten hours. The price is a meaningless lag until a group has passed the gap.

## Fencing and rehearsals

The command writes the next generation under `owners/`, so the old cluster's next check stops its writes and deletions. The restored cluster records that generation, and claims the one
after it, which only one cluster can. A rehearsal records none. Backup keys begin with the generation, so a late write of the old cluster is never the latest.
The old cluster is not stopped by the fence, because acknowledgments never depend on the store.

## Open

- `RestoreTest.shouldContinueFromLatestDownloadAndChangeNoObjectInRehearsal` fails: its reader stops after 108 of 400 records. The cause is not known, so neither different downloads
  nor a rehearsal's cluster are shown to work.
- A shard that is restored without records has only the gap, which retention treats as expired. A consumer without a group that returns after that gets `OFFSET_OUT_OF_RANGE`,
  and its `auto.offset.reset` decides what it reads.

## Designed, not built

Both need a replica to load a backup from the store while its node runs, before it votes.

- **A shard that lost every replica.** The accepted loss records the key of the latest backup in `ShardInfo`. Each empty replica loads it, and the shard skips offsets as above.
- **A deleted stream.** Its backups and ranges already stay for a day. The head must also hold the name and settings, and a sealed shard must write a last backup from before its seal.
  The stream returns under a new id, because deleted ids are final in every session shard, with a reference to the old directory that keeps the collector away.

Session shards and compacted streams should upload increments. Their cost at fleet size has not been measured.
