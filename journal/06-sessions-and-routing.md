# Sessions: hiding failover, and routing without per-subscription offsets

The session module must hold 2 million sessions, deliver commands from any partition, and move a
session shard to another node without a disconnect or a duplicate. Unless a figure is given, the
rejected options below were rejected by reasoning and not built.

## Replay state, not requests

The design had the gateway replay "its position and uncommitted acknowledgments". That needs a
confirmation per acknowledgment, and it has a hole: the leader skips an expired message, the skip is
lost in a failover, the gateway's position is already past it, and nothing ever completes that entry.

The gateway replays its next sequence and its open exchanges instead. Everything else below that
sequence is complete by definition. Acknowledgments need no confirmation and no write of their own,
and the hole is closed. The price is one `Attach` per connection after each failover.

## Long polls, not a push feed

A push feed needs sequence numbers, credit, filter deltas and a rewind message. A poll carries its own
positions and filter, so retry, flow control and the catch-up of a new leader are one mechanism. It
costs a second message per batch, and up to one round trip under load.

The first sketch discarded a poll's reply whenever the key filter had grown since it was sent. A steady
flow of subscriptions would have starved routing. Now only the start of a barrier replaces polls, the
next barrier waits for that reply, and the reply carries records.

An exact key set at each source would be 2 million keys per pair of nodes. An 8 KiB bitmap is nearly
exact for a few keys, and passes everything once a node has so many that it needs most records anyway.

## A subscription stores no start offsets

It could store one offset per source shard, 48 per stream. Instead it is logged only when routing has
passed the barrier, directly after the cursors, and starts there. SUBACK waits for routing to catch up,
which is the cost. Only a session that is behind stores start offsets, in its own cursors.

A filter overlaps the catch-all stream unless an *older* stream's template covers it. With any
template, creating a stream would have ended the routing of that filter's unread catch-all records.

## Hash tables by wildcard shape, not a trie

A trie needs three nodes and a map entry for each `devices/ID/commands/#`. Filters with wildcards at
the same levels share a table keyed by the hash of their literal levels, with the subscription as its
own chain node. That is small enough to keep on followers, so a new leader routes at once. The weak
case is many distinct shapes: each costs one lookup per record.

## Smaller decisions

- A used shard takes three commits ("used", the stream shard's state, "open"). With two, a resumed
  connection could be told of a shard whose state was never created, and be fenced there.
- A PUBREC for an unknown id gets no PUBREL. It may answer a delivery of the previous connection that
  is about to be repeated, and a PUBREL would turn the repeat into a duplicate.
- At first a leader accepted connects while it was not writable, since the gateway's window bounds
  them. But a planned handover waits for the log to stop growing, so connects and calls now wait.
- Grace periods count writable ticks, not time, so a paused or minority leader publishes no wills.

## Measurements

All are single runs on the shared 32-vCPU machine while other work loaded it, so they show size only.

2 million sessions with one subscription each, three storage nodes and a gateway in one simulated
process with 4 session shards. The time is the sum for all of them, simulator and codecs included,
replication and sockets excluded:

| | CPU |
|---|---|
| Create a session and subscribe | 27 us |
| Resume by takeover | 15 us |
| One QoS 1 command, at 50,000/s / at 2,000/s | 23-30 us / 48 us |
| Attach again after a failover | 2.6 us |
| Snapshot, per session (97 bytes) | 2.5 us |

The heap held about 3.1 GB for the three replicas together, without compact object headers: roughly
0.5 KB per session and replica. A profile at 400,000 sessions put a quarter of the samples in
hash table lookups; the reflective record codec was next.

`onelog local` with three nodes, `onelog bench dense` with 18,000 devices and 2,000 readings/s, at a
load average of 50-64:

| Commands/s | Audit | Command p50 / p90 / p99 | Note |
|---|---|---|---|
| 2,000 | clean | 7 / 12 / 86 ms | one stall of 200 ms hit readings too; other seconds shown had a p99 of 12-21 ms |
| 50,000 | clean | 103 / 184 / 281 ms | the generator lagged by 82 ms at p50; a main loop was 80% busy |
| 50,000, `linger.ms=0` | clean | 188 / 991 / 1,614 ms | the generator lagged by 270 ms at p50 |

With `kill -9` and a restart of two nodes in turn, `mosquitto_sub` on the third got 30,000 of 30,000
commands once each, at QoS 1 and at QoS 2, on one connection.

**Open problem.** A snapshot runs on the main loop. At 42,000 sessions per shard the figure above
gives a stall of about 100 ms, once per 32 MB of that shard's log. It has to become incremental.

## Do the tests notice bugs?

Every test passed on its first run, which proves little, so eight bugs were put in on purpose:

| Bug | Tests that failed, of 187 |
|---|---|
| Reply before the commit | 84 |
| Replay no position | 48 |
| Do not log the PUBREC | 45 |
| Refill without logging the cursors | 28 |
| Subscribe without logging the cursors | 7 |
| Do not wait for the barrier | 4 |
| Apply a new subscription to an older backlog | 1 |
| Route a chunk to a shard that is behind its start | 0 |

The last needs a shard that is writable again but has not been told yet, which the test log never
produced. `shouldLeaveNoGapWhenShardFallsBehindAnotherOnItsNode` now covers it.
