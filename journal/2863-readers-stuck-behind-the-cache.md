# A lagging reader stayed behind the tail cache for good

**Symptom.** In three runs on separate machines, groups that had fallen behind caught up to a lag of 7.9 to 8.1 s, and then kept exactly that lag until the load ended. Their nodes had spare CPU, network and read limit.
I first took it for a slow machine, which was there too. The constant gave it away: 8 s is the write-ahead log of 256 MiB at 33 MB/s.

**Cause.** A disk read ended at the first span that was still cached, because later spans need not be on disk yet. By the reader's next request the cache had moved on, so that read again got only what had just been evicted.
The reader advanced at the rate of the writes, whatever its speed. Any client with a round trip longer than the writes of one span was affected. On loopback it soon wins the race, which is why no run on one machine showed it.

**Rule.** A read returns as much as its limit allows, wherever the entries are.

**Fix.** A disk read copies the cached entries that follow its spans when it is planned, and appends them to its result. Copying them after the read would race with the eviction again.
Reading cached spans from their segment would save the copy, but needs a record of which checkpoints have completed, and only reads at the boundary copy anything.

**Test.** `OpenSegmentIndexTest.shouldLetFasterReaderCrossStartOfCache`: without the fix, a reader that is twice as fast as the writer ends 58 entries behind, which is the size of the cache.
