# An index by key

**Problem.** One meter's hour is 360 records among 15 million in its shard, or 7 GB. The test disk reads 3.9 GB/s, and historical reads yield to commits,
so no scan answers in 2 s. Every key is in nearly every range, so a Bloom filter per range rules out nothing.

**Options.**

| Option | Why not |
|---|---|
| A second copy, sorted by key per hour | It doubles the objects. |
| Exact offsets per key | A read costs a whole block anyway. A fingerprint and a block number take 2 bytes. |
| The objects' index alone | A cluster without a store has none, and the records that are not yet uploaded would be scanned in all 48 shards. |
| A local index on leaders only | Each change of leader leaves a gap, which every later search has to scan. |
| Building it from the disk, a range at a time | It reads the log a second time. |

**Choice.** One encoding in both tiers. Each replica hashes the keys in its tail cache on a timer, which leaves the commit path unchanged.

Two facts make a search exact without reading everything:

- Timestamps need not ascend, so each range and block has its least timestamp as well as its greatest. A late record is found, and later ranges cost nothing.
- A producer may put a key in any partition. Probing all 48 shards would take 19,000 requests for an hour. A range therefore records the greatest common divisor of
  `hash - shardIndex` over its keys. That is a multiple of the shard count if every key is in its own partition, and the test needs no knowledge of that count.

The local files are derived. An accepted loss reuses offsets, so a file names the epoch of its last record, and counts only while the log's epoch reaches that far.

**What went wrong.** The files of a replica that was removed while its node was down were first deleted ten minutes after the start. The simulator's placement checker
refused that, and they now follow the metadata.

**Not solved.** A session with a wildcard at the key still scans its backlog: an index of key hashes cannot answer a wildcard. Sessions with exact keys do not use the index either.
