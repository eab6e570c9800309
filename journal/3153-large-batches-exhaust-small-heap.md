# Batches at the decompressed limit stopped a node with a small heap

**Found by** a model tester: zstd batches of just under 16 MiB ended a node of 256 MiB that was full of sessions, in 3 of 4 runs.

**Causes** (by reading). The buffer doubled to 32 MiB for a batch within 8 KiB of 16 MiB, so a reader needed 48 MiB while it grew. The key index and each loop's uploads decompressed at the same time.
A reader also kept its buffer after a refused batch.

**Fix.** The buffer doubles only for a byte that exists, and is released after a failure. `DecompressionPermits` admits one thread per 256 MiB of heap to decompress for keys.

**Cost.** Below a heap of 1.25 GiB, uploads of compressed batches take turns.

**Test.** `RecordReaderMemoryTest.shouldNotDoubleBufferForBatchThatFits`. The permits have no test of their own.
