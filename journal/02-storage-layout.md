# Storage: one ring for the write-ahead log, the tail cache and write-behind

## Problem

A node must sync appends to 48 (or 3,000) shards about a thousand times a second, serve the tail to followers and five
consumer groups from memory, and lose nothing at a power cut. On the test machine a 64 KiB append with `fdatasync` runs
at 550/s on a growing file and 5,900/s overwriting a preallocated one with `O_DIRECT`, so syncing each shard's own file
at every commit is out of reach. [Entry 20](20-write-ahead-log-and-commit-quorum.md) measures that rival design.

## Decisions

**The tail cache is the WAL's own buffer.** The alternative was a list of chunks per shard, which keeps a shard's entries
adjacent. It needs a second copy on the main loop and an eviction policy, and 3,000 shards with one open 64 KiB chunk each
take 192 MB before they hold anything. With one ring that mirrors the file, an append is one copy, eviction is being
overwritten, and recovery is reading the file into the ring. The price is that the WAL can be no larger than the cache.

**An append never fails.** A leader's state machine has already changed by the time it appends, and a full disk must still
take the entry that lets retention free it. Records that do not fit in the ring get their log position anyway and wait on
the heap. Only the callers' respect for `isAcceptingWrites` bounds that.

**Segment files are never rewritten.** Continuing a file in its last, partly filled block would put durable entries at the
mercy of a torn write, so each checkpoint starts a new block: 2 KiB of padding per shard on average, which is 0.15% at 48
shards and about 10% at 3,000. A segment is then only a range of a file, and truncation, retention, bulk append and repair
are all edits of a list of ranges. We first meant to repair in place. That needs the position of each damaged entry, which
is unknown when the index or the whole file is gone, and it rewrites the neighbours' blocks.

**Bulk appends are written first and joined to the log afterwards.** A synchronous version needs an intent record, a
completion record, a cap on the durable index, and reads that wait for the write. Writing first needs one record, and is
the same code as repair. It allows only one write in flight per shard.

**`truncateAfter` takes the end offset from its caller.** After a restart the entry may be on disk only, and the
alternative was a table of every uncommitted entry in the manifest. Replication truncates at epoch boundaries, whose offsets
it knows.

**Index files are not synced.** That would double the syncs of a checkpoint. Keeping active indexes in the manifest instead
would add up to 5 MB to each checkpoint at 48 shards. A lost suffix is rebuilt by a scan on first use.

**A tear is told from damage by later frames.** Each frame records how far the log was durable when it was written. Calling
every bad last frame damage would take the vote from all replicas after a power loss of all nodes.

## Measurements

Entries of 1-4 KiB, a group commit every millisecond, three alternating runs of 3-5 s on an otherwise idle machine.

| change | 48 shards, p99 at 100 MB/s | 48 shards, limit | 3,000 shards, limit |
|---|---|---|---|
| 1 segment writer | 2.5-3.3 ms | 546-781 MB/s | |
| 2 writers | 2.4-4.1 ms | 624-1,015 MB/s | 134-176 MB/s |
| 8 writers | | | 234-311 MB/s |
| 2 writers, 1 GiB WAL | | | 347-502 MB/s (500 offered) |

A checkpoint now uses two writers, and up to eight when it has many files. On a busy machine that gave 176-234 MB/s against
59-157 MB/s at 3,000 shards. The WAL stays at 256 MiB: 1 GiB costs that much memory on every node, and 1.3-2.4 s at the first
start against 0.5 s. The limits are coarse, because an overloaded store accepts data in bursts of most of a ring.

Tried and dropped:

- **One `syncfs` in place of 3,000 `fdatasync` calls.** In a script, on a busy machine, the syncs fell from 540-730 ms to
  72-500 ms, while the writes took 590-1,100 ms either way. That is at most 1.8x, and it ties the checkpoint to every other
  program's dirty pages.
- **256 KiB segment writes**, to shorten the queue ahead of a commit. Any gain was lost in the noise of a busy machine, and
  the limit fell from 624 to 312 MB/s in a single run.
- **Transparent huge pages for the ring.** The segment writers' user time was 18% of a core without them and 20% with them, in a single run.

Our first figures (470 MB/s, p99 of 340 ms) looked like a fault in the code. `fio` then got only 1 GB/s from the shared disk,
and each byte is written twice.

## What the tests found

`DiskLogStorePropertyTest` runs random operations against a model, with power loss at every disk operation, sync failures,
flipped bits, missing files and a full disk.

| seeds run | fault |
|---|---|
| 40 | A timestamp search kept its progress across a truncation, and missed the new entries. |
| 1,500 | A read returned a wrong entry. File ids start from the WAL's generation, which a boot that leaves no frame behind shares with the next. Recovery laid replayed entries out under the same names, and so kept the stale files. |
| 1,500 | One flipped bit in the last frame and another in the header of the empty frame after it cut durable entries silently. There are now two empty frames, which makes this rarer and not impossible. |

After these fixes, 4,000 seeds of each property passed (200 with power loss at every operation).

Nine deliberate bugs were then tried against 40 seeds and the scenario tests. Seven were caught: no WAL sync, no sync at
recovery, no segment sync, no directory sync, deleting a file before its record is durable, a stale durable index after
truncation, and a stale read. Two were not, and now have tests of their own: reviving a frame behind a cut tail, and the
stale files above.
