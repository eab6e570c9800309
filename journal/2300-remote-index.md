# Where the list of uploaded ranges lives, and what the log start means

## Problem

Seven days of the example fleet are 164 TB of SSD, and a new replica copies all of them. An object store can hold the old records, but one log start offset,
used in 28 files, meant both "not on this disk" and "deleted". `LogScanner` skipped what lay below it, so a naive tier would have dropped offline devices' commands.

## The log start

| Option | Verdict |
|---|---|
| Make the log start the local one, and add a visible start above replication, as compaction does with `extendRecords` | Every reader that does not go through that view is wrong by default: retained references, the search for a retried batch, compaction itself. DeleteRecords, the pending log start and the controller's `RaiseLogStart` would each need a twin. |
| Keep the log start as "deleted", and let `Replica` read below its disk | Chosen. No reader changed for correctness. Retention only gets a longer list of segments. |

The trap in the second option was one line: the log start was clamped to the first segment. A replica that has just restarted does not know its objects yet.
If it is elected, it sends that offset to its followers as committed, and the history is gone. So the clamp applies only once the state is current.
A first version kept the clamp for readers and removed it only from the append header. The simulator's age checker reads the same value as they do, which showed that
two meanings had come back, and the two methods became one. With the old clamp, focused seeds 19, 59 and 69 fail.

## The list

| Option | Verdict |
|---|---|
| In the controller | 48 shards add 200,000 ranges a day, and every node gets every change. |
| A part of the stream's state, changed by deltas | Replication could not use it for rebuilds and repairs. An accepted loss of the snapshot would forget weeks of intact objects, and the collector would then delete them as orphans. |
| A control entry with the whole index | Chosen. The last one follows the uploaded entries, so it is always on the disk, and a replay without a snapshot finds it (`TieringLossTest`). |

A whole index per entry must be small, so manifests nest: 16 ranges of a level become one of the next. 35 days of a fleet shard are 150,000 ranges in five levels, and at most
75 ranges in the entry. The price is up to four dependent reads for a cold lookup. Retention needs single ranges at the old end; the leader expands the oldest manifest in memory,
which avoids a second kind of change to the index.

Readers use the applied index, even if it is uncommitted: its objects are verified, and it drops only what a committed log start has passed. Deletion from the disk uses the index of the
*stored snapshot*, which is committed, and is also what a new replica gets.

## Ranges

One PUT of at most 32 MiB, held in memory, instead of a multipart upload of 256 MiB. There are no incomplete uploads to abort, and reading the object back is one GET.
The fleet then sends about 3 PUTs a second. A shard that fills no range uploads each minute, which bounds what a loss of the whole cluster costs.

## What went wrong

- Random seed 92 stalled a producer for 29 s. The search for a retried batch began 1,024 records back and read forward, which in the store was hundreds of dependent requests.
  It now searches the disk first, and starts with 8 records in the store.
- A stream that became compacted after its records had left the disk was never compacted, because the compactor chose its end among the local segments. It now sees both tiers.
- Replicas keep uploaded entries for different times, so a peer may lack an entry that is damaged here. The first plan was to hide such damage and evict the segment. That left catch-up and replay
  with cases of their own. Asking the store as a last peer covers all three.
- A simulated corrupt read once flipped the very bit that a corrupt write had flipped, and the read-back passed (focused seed 439). The two faults now use different bits.
