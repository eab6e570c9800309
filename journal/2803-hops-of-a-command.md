# A command's hops between sites

With nine storage nodes in three sites, `fleet` had a median of 94 ms for a command and 315 ms for its outcome. Both changes below follow from reading the code against those figures, and neither was timed by itself.

**Sessions were led apart from their commands.** Each new stream began with the node that led least. With 48 shards on 3 or 6 nodes that is always the same order, so [the earlier comparison](2501-bulk-flushes-for-commands.md)
saw no need for a rule. With 9 nodes the order shifts from stream to stream, and each command crosses to another node, usually in another site.
The shards that divide evenly among the nodes now follow the node ids in every stream, and only the remainder evens out the totals. That aligns 45 of 48 shards on 9 nodes, and all on 24.
Copying the session stream's placement was rejected, because it doubles the remainder's imbalance and the balancer would undo it. Later moves and existing streams are not aligned.

**One event batch per round trip.** A batch holds about 170 outcomes, and a shard of `grid` has 2,600 a second. Any round trip above 65 ms, with its commit, therefore let the outbox grow until it counted gaps.

| Option | Verdict |
|---|---|
| Larger batches | No new format, but each event still waits for the previous batch, and a batch exceeds a task's work budget. |
| **16 batches in flight** | Each names the end of its predecessor, and the receiver refuses a gap. After a refusal only the oldest is repeated, or an outage would resend 1 MB per shard and tick. |

**Not built.** A command still has two commits in series, of 20 ms each between sites. Overlapping them needs either a reference to an uncommitted record or a packet id that is not logged.
