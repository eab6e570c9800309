# The cost of a command is mostly its entries

**Problem.** A command cost 69 µs of CPU on the previous release, against a floor of about 25, and outcome events had added to that.

**Wrong guess.** The profile of `dense --devices 10000 --rate 100 --groups 0 --qos2-percent 0 --command-rate 30000` was flat, so I began with the work per command.
But 12,000 commands/s took as many cores as 30,000, both at about 10,500 entries/s on four saturated cores. With more cores there were 17,000 entries/s, one per two commands.
An entry costs 150 to 200 µs over three nodes, with its frames, syncs and wake-ups.

**Options.** Four clusters ran at once on 8 vCPUs each, three times, at 30,000 commands/s. That makes all figures higher than those of a single cluster.
The commit "Make commands cheaper, with switches that compare the designs" has the variants.

| Design | Cores in each run | Entries/s | Syncs/s |
|---|---|---|---|
| Before | 3.77, 4.00, 3.89 | 15,600 to 17,800 | 1,600 to 2,900 |
| Before, events off | 3.52, 3.80, 2.81 | 15,200 to 16,700 | 1,700 to 2,400 |
| Before, 47 session shards, so that a session is not on the node of its commands | 3.97, 4.32, 4.27 | 19,600 to 20,900 | 1,600 to 3,300 |
| A: less work per command (below) | 3.75, 3.05, 3.69 | 16,800 to 17,100 | 2,300 to 2,500 |
| B: A, session shards commit every 20 ms, and events leave every 40 ms | 2.59, 2.28, 2.50 | 10,800 | 1,200 to 1,600 |
| C: B, and the shards of `commands` commit every 10 ms | 2.09, 1.93, 2.09 | 7,300 | 600 to 700 |
| D: C, but a delivery does not wait for its entry | 2.26, 2.07, 2.26 | 7,200 | 600 |

**A cursor in place of inbox entries.** D has the entries and frames of that design. It is worse than C, because deliveries no longer share frames.
With outcomes, each shard writes an entry per period in either design. A cursor would also save the `Route` operation, which is about 2 µs on three replicas in the profile.
It would need a new replay after a failover, because the entry fixes the packet id: D loses outcomes in three of four seeds of `busy-commands`. So it was not built further.

**Placing sessions with their commands** is worth 8%, and a default cluster of 3 nodes already has it: both streams have 48 shards, hash alike, and get their leaders in turn.
Bulk flushes leave one reply per shard and period, so no placement rule was added.

**Choice.** C, as a third kind of flush in the commit rounds, with 20 ms for both streams. All nodes then use the same round, and a node that is not paced waits for nothing.
A shard uses it only above 200 writes a second, since fewer would be delayed without being combined. A producer that waits for each single record never counts,
nor do the commands of a single busy device. The price is about 30 ms per command at such rates, of a gate of 200.

**Work per command.** These are shares of profiles on a saturated machine, in µs.

| Change | Before | After |
|---|---|---|
| The cache of commands is a ring of primitive values, and a routed message skips the receiver's map: collector threads | 4.1 | 0.5 |
| Followers keep an event's bytes without decoding and encoding it | 1.3 | under 0.5 |
| One JSON generator with encoded names | 0.9 | 0.6 |
| Backlog: records of a single subscriber stay out of the read cache, with the first row: collector threads | 4.7 | 0.7 |
| Backlog: a read skips the records between its offsets | 2.3 | 1.3 |

An inbox with one entry has no array, and a record's headers are parsed twice instead of four times. Neither was measured alone.

**What failed.** Prefetching the inboxes of an entry on followers gained nothing that the profile could resolve. Caching a record only at its second read made
resumes after a broadcast read 348 times, against a bound of 300.

**Result: the aim of half the previous release's CPU is missed.** [Side by side](2784-measurements-of-other-paths.md#commands), QoS 1 and QoS 2 take about 0.85 of it, although that release has no events.
Broadcasts are unchanged, and a wide subscriber's gain is within the noise. System calls per command fell from 3.1 to 2.4, and context switches from 0.57 to 0.36, at 20,000 commands/s.
Draining 100 commands to each of 1,500 sessions takes about 16 µs per message against 12.5, measured before reads skipped records. Its events are about 3 µs of that.

The final design had 1,000 syncs/s where C had 600 to 700, and its 2.5 cores on another host are more than C's 2.1. The two were not run side by side. A node syncs about seven times per bulk round. Having the `SyncBarrier` expect the peers of the previous bulk round did not change that; a longer wait in those rounds is untried.

**What is left above the floor**, in µs of a profile of 62 on a saturated machine: the gateways' system calls 9, which are the floor; the write-ahead log 5; the produce path 5;
the followers' work 5; outcome events 5; routing and dispatch 6; wake-ups and frames between loops about 10. No method of Onelog's own exceeds 1.3.
