# Concurrent HTTP reads of large compressed batches stopped all nodes

**Found by** a model tester: 60 readers of zstd batches of 10 MB ended three nodes of 512 MiB with `OutOfMemoryError`.

**Cause.** Each scan had its own `RecordReader`, and kept its decompressed batch when its page was full. A search by key could also buffer the matches of 32 reads.

**Fix.** The scans of a shard loop share one reader, and release its buffer within the task that filled it. Beyond 512 KiB of buffered matches, only a search's first read adds any.
[The listener](3151-listings-exhaust-heap.md) bounds the number of scans.

**Test.** `ReadMemoryIT.shouldAnswerConcurrentReadsOfLargeCompressedBatches`. In the tester's script, 240 of 240 reads now succeed.
