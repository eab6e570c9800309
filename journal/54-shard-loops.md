# Shard loops

## Problem

One thread did all of a storage node's work. At 200,000 readings/s on three nodes it was 55-75% busy, and further cores did nothing.
This entry covers how a node is assembled from several loops, what they share, and how that is tested.

## Design

Each shard loop runs its own replication, stream and session services, and treats its siblings like other nodes. Whatever
answers for the whole node stays on the main loop and asks the shard loops through `LoopCalls`.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Metadata on another loop | Images and results of commands pass through one queue. A loop that is behind skips to the latest image. Reachability travels as a deadline, so it expires if the main loop is stuck. | A volatile image: it could change inside a task, before the listeners have run. |
| A stuck loop | Each heartbeat first passes through all shard and Kafka loops. Detection keeps its timeout, and needs no new setting. | A watchdog with its own timeout, which would add to that of the controller. |
| Budgets of replicated state | Each loop computes the limits, and they share one `AtomicLong` per pool, touched only when a size changes. | Equal parts refuse early under skew. One locked budget puts a lock on every entry. |
| The delivery window | Shared bytes, and tickets that keep the waiters of all loops in arrival order | Shared bytes alone: the loop that frees room would always refill it. |
| The retention guard | One on the main loop, where a voter needs one anyway | One per loop would scan every session shard four times. |
| Lag and retention monitors | On the main loop, from merged samples | Per loop, a group would count as idle in a quarter of its shards. |

Only `CommitOffsets` depends on the version of the sender's image, so `LoopMetadataClient` refuses it.

## What the audit found

The simulator cannot see data races, so the static fields of all modules but `mqtt`, and the objects that two loops reach, were read.
No race was found. `GroupDirectory` has one lazy index, which it publishes safely. These defects were found and fixed:

| Defect | Fix | Test, and its result without the fix |
|---|---|---|
| A node with a stuck shard loop kept its heartbeats. | See above. | `ShardLoopFailureTest`: the node still leads. With the fix, every shard has another leader after 1.2 simulated seconds, and stalls of 400 ms cause no election. |
| A withdrawal of access was confirmed before the shard and Kafka loops had it. | `AccessEnforcer` visits every loop. | `ShardLoopFailureTest`: no node is reported as pending. |
| Budgets and the delivery window multiplied by the loops. | See above. | `StateBudgetTest`: 6,000 free bytes instead of 5,000. `LargeMessageTest`: 11 messages in flight instead of 3. |
| Each `RecordReader` kept its largest decompressed batch, up to 32 MiB, and the shard loops have 16 readers. | A finished reader keeps it softly. A storage node uses at most one loop thread per 128 MiB of heap. | `RecordReaderMemoryTest`: the buffer survives an `OutOfMemoryError`. |
| A gateway cached one large payload per shard loop, while the size limit allows for one per node. | Equal payloads share an array, and all are soft. | None of its own. |
| A Produce request that timed out during validation was no longer charged, and its batches stayed queued after a reset. | The timeout waits for the validation. | `ExpensiveRequestTest`: 21 validations instead of 1. |

## Simulation

A simulated process has several loops. A task from another loop arrives after up to 0.1 ms, and one time in 200 after up to 10 ms.
A task fails if it uses another loop's timers, sockets, random source or work budget. Seeds draw 0 to 4 shard loops, and the
fault `LOOP_STALL` stops one loop for up to 5 s. A seed costs 1.2 CPU-seconds on an 8-core virtual machine.
Each hop between loops is another instant for `InterruptedExchangeTest`, which went from 70 s to 169 s on a busy machine, and to 28 s on five threads.

Of the first 4,800 seeds with shard loops, one failed: 7,202,843 at 03178b1. Its cause was in disk verification. A voter was down while
its ISR peer was removed, and another voter then got an older disk. The first waited for the removed node, because only a node that
reached the controller corrected a list of peers, and the controller needed that voter. Now any answer proves a removal, from the latest or the
saved image. Dropping the removed node alone would be unsafe, since its successor may hold the commits, so the peers of that image are added.
`RemovedPeerTest` reproduces it. That seed and 1,000 new ones then passed. The Spin model was not extended.

## A change of streams

`--interference new-streams --interference-scale 10` ran beside 5,000 readings/s and 2,000 commands/s, with three nodes and the generator on
one 8-core virtual machine and 50 s of warm-up. With the default 10 s, the compilers still filled that machine, and one loop gave 537 ms.

| Build | Command p99, ms |
|---|---|
| 932c53d with profiler, shards on the main loop | 109 |
| 932c53d with profiler, 4 shard loops | 1,720 |
| The same with the three changes below | 169 |
| 2ea6708, shards on the main loop, alternating with the next row | 103, 92, 123 |
| 2ea6708, 4 shard loops | 295, 221, 187 |

In the profile, 11% of the loops' time was polls that scanned their stream again, because every new or deleted stream restarted all of them. Another 10% was each loop visiting all announced
offsets for each deletion, under their lock. Now only a replaced interest restarts its polls, a deletion visits one offset per stream, and a late loop skips images.
The three were measured only together. Four loops remain twice as slow as none here, and miss the gate of 200 ms in two runs of three.
The brokers then use 6.5 of the 8 cores, about a third of it to compile again, and every loop still walks all streams and its own replicas for each image.

## One core against four

The test machine has too few cores for the gateways and generators that would saturate twelve storage cores. So the three storage-only nodes
ran with `-Xint`, which overstates Java's share against the kernel's. 3,000 devices kept 16 readings each in flight, with 50 commands/s and five groups,
on 32 vCPUs. Each figure is the mean of 20 overloaded seconds, without an audit or gates.

| Cores per storage node | Acknowledged readings/s | Busy broker cores, gateways included |
|---|---|---|
| 1 (e1c33d0) | 60,200; 62,800 | 3.4 |
| 4 (f9cc7e1) | 152,100; 155,100 | 9.2 |

That is 2.5 times, against a target of 3, with over a quarter of the storage cores idle. Two guesses are untested: the window of 48,000 readings
limits the rate, and seven loops do not divide evenly among four threads. With compiled code at 50,000 readings/s, the busiest main loop was
12% busy, the busiest shard loop 8% and the busiest Kafka loop 4%, so the main loop is the next limit.
