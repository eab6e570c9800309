# Backlog scans starved commands

**Found by** the tester of scale (a model). 300,000 devices resumed with 6 waiting commands each. After 120 s, 15% of those had
arrived and no new command had. After 420 s, the nodes had scanned 3.6 billion records of a log of 2.6 million.

**Cause.** Each session with its own cursor scanned its stream shard alone, for one key. Payload reads waited behind those scans
in one queue, and a read of two offsets took 512 KiB. A filter such as `chargers/ID/#` was worse: it fetched every message of the shard.

**Fix.**

- A `SharedScan` serves all searches of a shard loop in one source, including those of the `ExpirySweeper`.
- The source caches the key hash of each scanned record, and reads only batches that may match. That serves sessions that resume one after another.
- Scans have their own queue, and at most half of the reads in flight.
- A read's size follows the distance between the records that it may select.
- Waiting payload reads of nearby offsets are merged. Without that, 36,000 devices with 200 commands each spent the first 100 s on the 5% that were
  in their inboxes, in one run at load average 177. With it, all 7.2 million arrived in 43 s, in one run at load average 59.

| Option (reasoned) | Verdict |
|---|---|
| Larger inboxes | They only move the threshold. |
| Shared scans alone | Sessions that resume one at a time share nothing. |
| The cache alone | It does not hold days of commands, and cannot serve wildcards. |
| A key index on disk | It adds work to every append, and cannot serve wildcards either. |

**Result.** In one run of the tester's script on a shared machine, all 1.8 million commands and 59,928 new ones arrived in 30 s. Before payload reads
were merged, one run took 78 s and scanned 60 million records. With 30 commands each spread over 48 partitions, and 3,000 of 54,000 devices connected at a time,
one run took 119 s and scanned 53 records per waiting command.

**Cost.** The cache takes up to 16 MiB per node, or 1% of a small heap. A search may wait for the rest of a pass. A wildcard search,
or one beyond the cache, that runs alone still reads its whole range.

**Test.** `BacklogScanCostTest`.

## Still open: cursors can pause routing

[Routing still pauses](39-memory-budget.md#third-review-cursors-beyond-the-reserve) when cursors beyond their reserve take `sessions` to 170%.
`SessionMemoryTest` marks that as the expected failure `cursors-pause-routing`. Two designs were considered, and neither was built.

| Option (reasoned) | Obstacle |
|---|---|
| A shared vector of offsets, and one bit per session and shard | It removes the pause for keys that are spread over one stream, but not for many streams. |
| One vector for all sessions that are offline at the limit | A resumed session needs a cursor in every shard of its streams, so resuming needs its own admission. Retention, expiry and SUBSCRIBE must all know the vector. |
