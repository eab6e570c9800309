# 52: One store for several loops

## The problems

1. The store belonged to the main loop, so one thread did all of a node's shard work. Shard loops need their own logs, but a sync costs
   about three wake-ups and 120 µs of CPU on the 32-vCPU machine, so syncs must not multiply by loops.
2. At 100,000 readings/s the write-ahead log (WAL) thread took 3.8 µs per reading and the segment writers 1.2.
3. No heap share counted the indexes of open segments ([entry 39](39-memory-budget.md)): about 750 MiB for 8,000 nearly full ones.

All times below are from one 8-vCPU virtual machine, on which a reading costs about three times what it does on the 32-vCPU one.
Ranges cover three alternating runs unless stated.

## Sharing the store

| Option | Verdict |
|---|---|
| A WAL and a manifest per loop | Not built. N syncs per round, and a migration whenever N changes. |
| Loops send their entries to one storage loop | Not built. A second copy and a message per batch, and that loop is the next bottleneck. |
| Reserve ring space atomically and copy outside a lock | Not built. The WAL thread would have to wait for copies in progress. A whole append of 2.8 KB takes under 3 µs, so the lock is busy for at most a quarter of the time at 240 MB/s (reasoned). |
| **One lock around the copy of a record** | Chosen. No stored format changes. |

**Durability.** A frame used to close on the loop, which then listed its logs. Now any thread may close it, so each loop keeps a queue of its
own changes by WAL position. The WAL thread notifies only the loops that had a record in the sync, and starts the next sync itself.

**Checkpoints.** A manifest is the state of all logs at one WAL position, but the loops hear of that position at different times.
A position per log would have changed the format, and stopping all loops would stall them. Instead a loop captures its logs
when the request arrives, or when one of its appends lands after the position, before it applies that record. It costs one volatile read per append.

**The tail cache.** A safety margin cannot protect a reader, because a thread may pause for any time. Copying each entry out and validating the copy
would add a copy for each follower and group. But no checkpoint completes without every loop, so entries after the last checkpoint that a loop has joined
are safe for free, and nearly all reads are of those. An older entry is pinned under the lock until the task ends. An append that would
overwrite a pin uses the existing overflow to the heap. The oldest 64th of the ring counts as evicted, so that this is rare.

**Damage.** Each loop clears its own copy of the store's flag, and the last one writes the record. A log that a loop creates in between gets a
`ClearLogDamage` record, so that recovery agrees with what the loop saw.

**One sync per round.** The first version deferred the sync with `execute`. That guess was wrong: a loop drains its own tasks before the next loop's cycle
begins. `EventLoop.executeAfterAllCycles` runs after all loops of the thread, and the frame closes only when the WAL thread has woken.
At 20,000 readings/s, three nodes made 1,008 syncs/s with shards on the main loop and 1,191 with four shard loops, and the WAL threads took
15.5 and 15.7 µs per reading (one run each).

**The cost in availability** (reasoned): a stalled shard loop delays checkpoints, and may hold a reader thread or a pin, so it eventually stops the node's writes.
Before, any stall of the one loop stopped them at once.

## The cost of a sync

`sync_cost.c` (commit 74e02dd, removed in f9cc7e1) makes a durable, direct write of 128 KiB every 2 ms. The figures are µs of CPU per write.
"All" adds the kernel's threads to the process. The journaled file system is on a loop device, whose own threads are in that sum.

| Submission | Sleeps of the process | ext4 without a journal: process | all | ext4 with one: process | all |
|---|---|---|---|---|---|
| None, only the timer | 1 | 47-72 | 57-96 | 57-82 | 70-104 |
| **A thread: `pwrite`, `fdatasync`** | 5-5.8 | 327-404 | 399-468 | 337-353 | 651-658 |
| A thread, `O_DSYNC` | 5-5.8 | 294-451 | 345-517 | 331-393 | 635-767 |
| The same, from huge pages | 5-5.8 | 427-459 | 498-529 | 316-371 | 616-687 |
| Linux AIO from the loop, `O_DSYNC` | 2 | 242-261 | 513-524 | 166-250 | 560-803 |
| io_uring from the loop, `O_DSYNC` | 2 | 203-241 | 417-496 | 184-210 | 557-678 |
| The loop blocks in the write | 3-3.7 | 184-350 | 230-428 | 164-228 | 430-568 |

Nothing was adopted, so **a sync costs what it did**.

- AIO and io_uring take about 40% off the process, but a kernel worker then does the flush, and the machine saves nothing beyond the noise (an earlier
  series showed about 10%). The loop's own share rises from about 120 to 200 µs or more, and one submission blocked it for 3.7 ms even with `RWF_NOWAIT`.
  The benchmark counts only Onelog's processes, so it would have shown a gain that buys no core.
- `O_DSYNC` is as durable as `fdatasync`: `__iomap_dio_rw` in Linux's `fs/iomap/direct-io.c` asks for a sync at completion, and skips the flush only for a write-through
  write, which needs a device with FUA or without a volatile cache. These disks have a cache and no FUA, so it saves one system call and no sleep. A disk with FUA was not available.
- The write of the inode, a third of `fdatasync` in the profile, is the 0.7 extra sleeps without a journal. `ext4_fsync_nojournal` forces it out even for a changed mtime, while
  with a journal `fdatasync` waits only for `i_datasync_tid`. It is a property of the test machines' root file system. Flushing the device by syncing
  another, clean file should avoid it, but no interface promises durability that way.
- Blocking the loop is the only real saving, and would stop its shards for every slow flush.

So the gain has to come from fewer syncs, which replication decides.

## The cost per entry and per file

A test program appended 48 entries of 2.8 KB to random shards every 3 ms, looked up 48 recent entries by offset, and wrote 6 MB of other memory between rounds. Each row adds to the one above.

| | Shards | Append, ns | Cached read, ns | WAL thread, µs per sync | Writers, µs per MB |
|---|---|---|---|---|---|
| The release | 48 | 1,719-2,230 | 639-890 | 389-506 | 1,022-1,419 |
| Shared store | 48 | 1,915-2,558 | 665-897 | 419-652 | 1,007-1,596 |
| Fewer cache lines | 48 | 1,811-1,929 | 567-604 | 462-545 | 1,255-1,347 |
| **Later checkpoints** | 48 | 1,545-1,688 | 498-514 | 414-477 | 983-1,218 |
| Huge pages, rejected | 48 | 1,656-2,001 | 499-549 | 466-530 | 1,076-1,245 |
| The release | 360 | 2,763-3,233 | 1,337-1,652 | 371-434 | 2,192-2,551 |
| Shared store | 360 | 3,039-3,283 | 1,455-1,540 | 401-505 | 2,515-3,024 |
| Fewer cache lines | 360 | 2,196-2,767 | 1,138-1,327 | 338-471 | 1,919-2,762 |
| **Later checkpoints** | 360 | 2,442-2,799 | 1,244-1,427 | 436-523 | 2,010-2,401 |
| Huge pages, rejected | 360 | 2,359-2,739 | 1,186-1,344 | 433-439 | 1,671-1,878 |

The third and fourth rows run the same logic at 48 shards, so the noise is about 15%.

- **Fewer cache lines:** the last epoch, the last segment and the WAL key are fields, a cached entry's position and offset share an array, and the search by offset starts at the end.
  It gains about 15%, and is kept because it touches fewer objects by count.
- **Later checkpoints:** each file costs an open, a write and a sync. After a checkpoint of over 128 files, the next waits for up to half of the ring, less twice what was
  appended during the last. That halves the count of file writes, but the time fell by only about a tenth, far less than expected. Such a node has less slack for a burst or
  a stalled disk: half of the ring instead of three quarters. With 48 shards per stream nothing changes unless over 128 logs are busy.
- **Huge pages** for the ring and the writers' buffers (74e02dd) helped only the writers at 360 shards, by about a fifth, which is under 0.5% of a reading. They add about 30 MiB per node.
- In C, a checkpoint of 64 MB took 11-15 ms of the process's CPU for 48 files and 55-81 ms for 360. One `syncfs` per 64 files gave 39-55 ms for 360, but it also waits for other programs' dirty data.
  Buffered writes took 86-113 ms, or 55 ms with `syncfs`.

**The writers still cost about twice as much at 360 shards as at 48.** The difference is about 1% of a reading's CPU (reasoned from the table). Removing it needs files that several shards share,
which is a new format with its own garbage collection.

## The indexes of open segments

Closing the segment with the largest index would have made about twelve times as many segments, and the manifest is rewritten at each checkpoint. Spans cannot be
coarsened for reading, because they may not include the padding between runs. So an open file now merges the spans that are in its index file and have left the tail cache into one span, which is only
searched. A read that hits it loads the index into the bounded cache that closed segments use. A reader just behind the tail cache reloads it about once per lap of the ring.
What remains uncounted is at most about 4 KiB per shard, 32 MiB for 8,000, and the positions of the entries in the ring (reasoned).

## Tests

| Test | Fails without |
|---|---|
| `DiskLogStorePropertyTest` runs every seed a second time with 1 to 4 loops, drawn at each boot, which stall at random | the capture before the first later record: 69 of 324 cases |
| `SharedStoreTest.shouldNotOverwriteCheckpointedEntryThatStalledLoopReads`, and `SharedStoreStressTest` on real threads and files | pins: both read overwritten bytes |
| `OpenSegmentIndexTest.shouldKeepOnlyRecentSpansInMemory` | the eviction of spans |
| `OpenSegmentIndexTest.shouldFindEveryEntryWhileSpansAreEvicted` | the check for an outdated loaded index |

Seed 18 with several loops found a livelock in code that dates from the release. A search by time that found nothing in one segment did not record that. If the next segment's index then
displaced the first from the cache, the search loaded the two in turn forever. It showed only once each loop had a part of `max_index_bytes`.
The simulator passed 300 seeds on the final code.
