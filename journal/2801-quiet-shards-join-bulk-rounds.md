# Quiet shards join the bulk rounds

**Problem.** At 30,000 commands/s a node synced nine times per bulk round. [Entry 2501](2501-bulk-flushes-for-commands.md) suspected the sync barrier.

**Cause.** A trace of every round, entry, frame and sync showed two syncs in the bulk round itself. The others came from the few shards that Zipf traffic leaves below 200 commands a second.
Each of their commands had two prompt rounds, and each round three syncs.

**Rule.** A shard also uses bulk flushes while its node's shards together have 3,200 commands a second, the rate of 16 busy ones. The 2,000 a second of `dense` and `fleet` stay prompt.

One run each, of `dense --devices 10000 --rate 100 --groups 0 --qos2-percent 0 --command-rate 30000`. Steal time varied from 0 to 16%, so only the counts can be compared.

| | Syncs/s | Wake-ups/s | Frames between nodes/s | Command p50, ms |
|---|---|---|---|---|
| Before | 1,376 | 10,950 | 12,800 | 38 |
| **This rule** | 483 | 5,070 | 9,400 | 43 |
| And event streams in bulk rounds; not kept | 525 | 5,330 | 9,000 | 41 |
| And a barrier that expects each loop of a peer, for up to 1.25 ms; not kept | 358 | 4,700 | 8,700 | 45 |

The write-ahead log's thread fell from 5.0 to 2.5 µs per command. The last row would save under 1 µs more, and could delay every reading.
One entry for all shards of a loop was not built: the profile puts appending and acknowledging entries at about 4 µs.
