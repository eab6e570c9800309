# Readers of the store evicted each other's blocks

**Found** by a model tester. With a heap of 512 MiB, 60 consumers of 48 shards loaded 26 to 833 bytes from the store per delivered byte.

**Cause.** Every waiting Fetch started a load for each of its partitions. Nothing kept a block until its reader had a permit, so most were evicted and loaded again.

**Fix.** `Prefetcher` starts a load only if its bytes fit a budget of the cache's size, and keeps them for the read. The others poll again when a reservation ends, and read-ahead pauses meanwhile.
A queue of loads was rejected (reasoned): it would load for Fetches that have been answered. A reader that does not return loses its reservation after 50 ms, or 500 ms if it has polled.

| One run each, on a loaded host | 60 consumers | One consumer | Bytes loaded per delivered byte |
|---|---|---|---|
| Before | 137 MB/s | 100 MB/s | 26 |
| After | 215 MB/s | 75 MB/s | 1 |

The host's load differed between the runs, so only the last column can be compared.

**Cost.** Reserved blocks that the cache has evicted can double its memory.

**Test.** `RemoteReaderTest.shouldLoadEachBlockAboutOnceForMoreReadersThanCacheHolds`.
