# 56: The Java path of a reading

## The problem

At 21fcfec, `dense` at 100,000/s cost the gateways 8 µs of user time per reading, against a budget of 2.5. A gateway loop has one or two
operations per shard in a frame, so every cost "per shard batch" was paid almost per reading. `AllocationTest` had not shown that, because it stubbed the
publish client. With the real client and leaders, the old code allocated 180 to 230 bytes per packet; the new code allocates about 200 per frame.

A profile had no hot method. The samples lay on the first load of each object: about 14 objects per shard in the client, and about 12 per connection.
The simulator cannot see any of this, since computation is free there.

## Method

All runs had three nodes and the generator on one 8-vCPU virtual machine, and every audit was clean. The profiles are 13 s of async-profiler during
`dense --rate 50000 --devices 18000 --shards 24 --groups 1 --command-rate 0` with two gateway loops per node, which gives a loop and a shard the load that they
have in the full workload. A sample counts for the deepest module on its stack. **Each row is one run.** The machine's speed varied by 15%, so the
gateways' kernel time, which these changes do not affect, is the reference within each group of rows. The groups have different commits of the other modules.

The split of `/proc` into user and system time was useless: it gave 7.3 and 3.9 µs of user time for two runs whose profiles had 5.2 and 4.4.

| µs per reading | Kernel | `mqtt` | Client | Samplers | Gateway's transport | Leader and followers | Steal |
|---|---|---|---|---|---|---|---|
| Before, with 10 samples/s | 23.6 | 2.00 | 1.90 | 0.46 | 2.93 | 3.06 | 0.3% |
| Flyweights, flat tables, fewer objects (226d455, 1d129b0) | 27.4 | 1.51 | 2.01 | 0.50 | 3.35 | 3.00 | 10.9% |
| | | | | | | | |
| The same, with batched sends | 19.0 | 1.19 | 1.31 | 0.25 | 2.36 | 2.63 | 2.3% |
| Deferred changes and prefetching (9ed44fe, e6c37e3) | 18.1 | 1.15 | 1.24 | 0.15 | 1.79 | 2.53 | 2.6% |
| The same, with four shard loops | 18.4 | 1.07 | 1.40 | 0.13 | 1.96 | 2.69 | 0.2% |

`mqtt` and the client together take 2.5 µs, but **the gateways' whole user time is 4.6 µs, and the shards take 2.7 instead of 1.**

## What each change gains

- **Stage samples.** 200 per second, stage and loop cost the gateways 1.8 µs per reading at 40,000/s, because a sample runs cold code for about 10 µs. Ten cost 0.13 to 0.5.
- **Fewer objects per connection** lowered `mqtt` by 35% relative to the kernel. The window, the ring of acknowledgments and the map of packet ids exist only for
  clients that need them, and a reading skips `ClientSession`. It reads no clock and updates no atomic counter.
- **One buffer for all shards, flyweights and flat tables** lowered the client by 9% and the shards by 16% in the same terms. We had expected half.
  Allocating from a thread's own buffer had cost little, and a flat table still misses the cache once.
- **Prefetching.** Java has no prefetch instruction, so a short loop reads one field of each object of up to 32 connections. The gateways' user time fell by 11%
  relative to the kernel, mostly in the transport. The loops themselves take 0.6 µs, so fewer misses overlap than we had assumed.
- **Deferred changes on followers, and no session lookup for a connection without QoS 2 state,** left 0.39 µs in the tables, a quarter less than in the second row relative to the kernel. The shards' total
  did not move beyond the noise, and followers now parse the changes twice. They stay because, by count, they remove 3 of about 4.5 cold lookups per reading.
- **One table of client fences per generation** (97411a4) replaces a chain of five references that took 0.38 µs in the first two minutes of a connection. It was not measured.
  Keys of different session shards can now collide, which raises that probability for 2 million clients to 10⁻⁷.
- **The pool of entry buffers** kept 64, so a loop with more busy shards allocated and grew a buffer for each entry. `AllocationTest` found it with 240 shards.

What remains in the shards is the first touch of the received frame and of the entry (about 0.9 µs), the tables and fences (0.75), the checksum, and many small terms.

## One sequence and one acknowledgment per frame

Shards fail over separately, so each must still log how far it has applied each writer. A frame's sequence can therefore replace only the results. A single
acknowledgment would let one stalled shard hold the others, so the prototype (d1b8b67, reverted by 3a8afc4) answers with a bit mask of the frame's committed shard batches.
To bound every design of this kind, a third build, which is unsafe and was not committed, logged no sequence at all.

| µs per reading | Kernel | `mqtt` | Client | Leader and followers | Client and shards, relative to the kernel |
|---|---|---|---|---|---|
| A result per shard batch | 19.9 | 1.37 | 1.27 | 2.81 | 0.205 |
| An acknowledgment per frame | 18.9 | 1.26 | 1.34 | 2.63 | 0.210 |
| The same, and no logged sequence | 19.1 | 1.19 | 1.46 | 2.48 | 0.206 |
| 360 shards at 30,000/s: the old code | 25.7 | 2.66 | 4.22 | 11.87 | 0.63 |
| A result per shard batch | 20.1 | 1.85 | 2.11 | 8.88 | 0.55 |
| An acknowledgment per frame | 17.3 | 1.65 | 1.92 | 8.48 | 0.60 |

The gateway must remember each frame's channels, which costs what the results had cost. So the protocol, its models and the stored formats are unchanged.
With 360 shards at that rate nearly every reading has its own entry, which costs far more than any result.

**A QoS 2 release** joins the shard's next entry, with the delay of a reading. It has an entry of its own only if the shard gets nothing else in that time.
We rejected a PUBCOMP before the commit by reasoning: after a gateway's crash, the shard would drop the next message with that packet id as a duplicate.

## Batching that clocks itself

The switch at 65 gateways stood for "these are slow meters". The gap between two publishes of one connection measures that directly. Connections divided by
the rate would count idle connections, and an arithmetic mean would let one long gap hide a concentrator, so the mean is geometric. By calculation, `dense` at
100,000/s lets a leader wait 9 ms and a gateway not at all, 400,000/s gives 2 ms, and `fleet` keeps its 10 ms between frames. The measured mean wait at the leader was 4.3 ms.
One closed-loop client among many slow meters gets their delays, of up to 20 ms.

The limit of unanswered bytes follows Little's law: what was committed in 40 ms, between the two former constants. That gives about 1 MiB per node in the burst of
[entry 28](28-fleet-scale-layout.md). **Neither `fleet` nor its burst was run with these rules.**

A pipelining client caused a frame per socket read. Waiting for a quarter of the unanswered operations lowered 16,600 frames/s to 1,700 at 80,000 readings/s, and
25.9, 27.4, 25.7 and 27.4 µs per reading to 27.4, 25.0, 25.2 and 23.7. The acknowledgment p99 was 11 to 14 ms before, and 25, 29, 14 and 13 ms after.
Its test counted 2,001 frames on the old code.

## One QoS 0 connection

The window of [entry 41](41-client-limits.md) allowed 1,024 publishes per commit. It now allows 4,096 below 512 bytes and 2,048 below 1 KiB, so such a flood can queue 2 MiB.
The generator stops near 150,000/s on one connection, so a script sent 400-byte readings of 1,000 keys, in six intervals of 1.5 s on a fresh cluster.

| Thousand readings/s | Each interval |
|---|---|
| 0.1.0 | 479, 472, 577, 431, 615, 396 |
| Before | 90, 100, 101, 105, 106, 111 |
| After | 247, 415, 438, 490, 499, 532 |
| 0.1.0, again | 400, 570, 474, 445, 606, 411 |
| After, at a later commit | 186, 333, 406, 421, 406, 425 |

That is four to five times the rate before, and **85% to 100% of 0.1.0's** once the code is compiled.

## Other paths against 0.1.0

These had 5,000 devices, 20,000 readings/s, one group and 200 commands/s, for 5 s each on one warm cluster, unless stated. They include the changes to all other modules.

| µs per reading, each run | 0.1.0 | Now |
|---|---|---|
| QoS 0 | 152, 151 | 88, 89 |
| QoS 1 | 136, 156 | 113, 96 |
| QoS 2 | 160, 133 | 121, 112 |
| 16-byte payloads | 147, 141 | 108, 105 |
| `--secure`, on fresh clusters | 178, 183 | 121, 133 |
| 1 MiB payloads, 30/s | 46,900, 42,800 | **54,100, 48,000** |
| The same at 50/s, on fresh clusters | 42,500 | 41,000 |
| One hot connection, 50,000/s | 31, 25 | **39, 40** |
| The same at 80,000/s, on fresh clusters | 22, 24 | **27, 25** |

The first run with 1 MiB had an acknowledgment p99 of 307 ms and four times the collector's time; the two at a later commit had 26 and 30 ms.
Three of the four runs at 50,000/s had 8% to 10% of steal time; the exception is the run with 25 µs.

**One hot connection costs more than in 0.1.0.** The probable cause, which we did not isolate: a single busy shard never makes a node pace its rounds, so it commits about 950 entries per second, and each of its frames passes
the main loop as well as a shard loop.
