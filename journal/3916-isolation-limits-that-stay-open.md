# Limits of isolation that stay open

A model went through the remaining rows. Times are from module tests on one vCPU of a busy host.

| Row | Finding |
|---|---|
| `snapshot-header-undivided` | With 208,000 retained wills in a shard, the header took 39 to 79 ms to encode, and 98 to 153 ms to restore. The reservations are now restored in slices. Encoding stays in one task: a changed session is written at once, and must follow the header. |
| Due wills at a leadership's start | `publishDueWills` only indexes them. Each is published by a commit waiter, and those run under the work budget. |
| `batch-decompression-undivided` | A batch near the limit of 16 MiB took 11 to 21 ms in each of the four codecs. No fix was built. Decompressing per record would not help a read that starts late in the batch. A scan would have to end without progress and keep its stream open, and two such batches would evict each other. |
| `producer-outruns-routing` | No fix was built. The source would need the filters of the flooded key, but the subscription index finds filters only by a whole topic. With outcomes, each unmatched record must also reach its home shard. |
| Cold scans, retained floods, Kafka producers, changes of rules, passes over streams | Not measured again, and no fix was built. |

## Removals while `mqtt` is unavailable

A stream must remember each removed retained topic until `mqtt` says whether it has an older message there, which the removal hides. While that shard is unavailable, a client can publish and remove
ever different topics. If both were always accepted, that set would grow without a bound, and forgetting a member could revive a deleted message. So one of them must be refused.
The limit is `max_retained_bytes` of topics per shard, and a topic that has a message can always be changed or removed. `RetainedTransferTest` covers both.
