# A pipelined batch overtook a refused one

**Found by** a model that read the journal and the docs (journal 156).

**Cause.** Without idempotence, each batch was judged alone. A shard that became writable between two batches of a connection stored only the second.

**Fix.** `RefusedBatches` keeps the checksums of a connection's retriably refused batches, and of those that a timeout has skipped. The shard takes only the oldest
of them. Another batch is refused, and the connection is closed, because the retry may never come. The started requests are answered first, so no other
partition's batch is duplicated. A checksum is kept for a minute, the longest default request timeout of a client.

A client can still reorder its own retries, or send later batches to another leader. No node sees both batches on one connection then.

**Test.** `ProduceHandlerTest.shouldNotAppendBatchThatIsPipelinedBehindRefusedOne`.

**Cost.** A producer that abandons or rebuilds a refused batch gets one more retriable error, and is disconnected 0.25 s later. So is one that retries it at another leader (journal 677).
