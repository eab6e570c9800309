# The last three designs get checkers

**Problem.** No seed failed without the [voter's files](2100-voter-without-free-space.md), the [tail token](2082-tail-token-holds-the-search.md), or the offer of an inherited will to a split's ancestors.

| Focused scenario | Disabled | Failing seeds |
|---|---|---|
| `voter-files` | The vote is overwritten in place; it has a mirror; purged segments are reused; the previous snapshot is reclaimed after a crash | 4 of 4 each |
| `tail-search` | The first page fixes every shard's end; a resumed search counts records | 4 of 4 each |
| `will-across-split` | A new session leader offers the will to the ancestors first | 17 of 20 |

**The voter.** Ratis has threads and real time, so it cannot run in the simulator. The vote, the snapshots and the spare segments now use `VoterDisk`, whose simulated form is always full and loses
power in any operation. The scenario stands in for the log's writer and allocator threads, which only `VoterFullDiskTest` runs.

**A bug that this showed.** A snapshot takes two renames, and the second is not synced. After a crash between them the previous snapshot kept the spare's blocks, so on a full disk no
snapshot could be written, and no segment freed. The voter now reclaims that file first. A snapshot that replaces one at the same index still gives up the spare until there is space.

**The tail.** The scenario sends the queries that the HTTP API sends. A search is suspended only after 256 reads in one page, so it needs 64 shards that end in aborted transactions.

**The will.** It must be stored, but not yet cleared, when its key moves, and random faults never met that. The scenario stops all replicas of the session shard at the will's append, and splits the stream meanwhile.
