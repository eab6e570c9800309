# Readers and a slow store

**Problem.** Once `Replica.readRecords` crossed the tiers, every reader was correct, and several could stall others:

- A cold fetch holds one of the node's four permits, and the response of its other partitions.
- A shard loop has 16 reads in flight for all sessions. Reads of nearby offsets are merged, and backlog searches share ascending passes, so one old offset blocks newer ones.
- A poll that routes commands waits for the scans of all its shards.

**Options.**

| Option | Why not |
|---|---|
| A second set of permits for remote fetches, as first planned | The fetch's live partitions still wait for the store. |
| Fail a session's read at once, and let it retry | Retries rotate over the replicas, so three nodes load each block, and a backlog advances one page per tick. |
| Cache decompressed blocks | Five times the memory for JSON. Reads end at block boundaries, so a sequential reader decompresses each block once anyway. |

**Choice.** Loading and reading are separate. `prefetchRecords` never waits: it answers ready, loading or failed, and wakes the shard's fetches later.
Only a ready partition asks for a permit, which then covers a millisecond of decompression. Its listener is a value that is equal per shard,
because a consumer with one live partition fetches a hundred times a second, and a listener per request would keep all their responses in memory.

Sessions learn a source's local start from its first refusal. Reads below it wait in their own queue, and merged reads and shared scans are split there.

**What went wrong.** With a cache smaller than one block and its footer, each evicted the other for ever, so the cache now keeps the last two items.
With more readers than the cache has requests' worth of room, a demand load takes one block only.

At first, reads from the store had no rate limit. Four consumers then read 2.0 GB/s from MinIO beside 100,000 readings/s, and the commands' p99.9 was 261 ms,
against 54 ms at 1.5 GB/s from the disk. They now share the disk's limit. That run was not repeated. Two smaller ones on a busy machine still had a few seconds
with a p99 of 100 to 160 ms, which the collector's pauses of at most 22 ms do not explain.

**Copies.** Records from disk now go once into pooled direct buffers, which the socket takes over. Three alternating runs on an overloaded machine could not
resolve the gain: the loops took 1.27 to 1.40 core-seconds per GB before, and 1.20 to 1.55 after.

**Checks.** `RemoteFetchTest` and `RemoteBacklogTest` hang the store beside local readers. The simulator's `history-reads` checker follows replays, lookups by time and searches.
