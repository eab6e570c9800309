# 51: Loops without threads of their own, and shared connections

## The problem

One thread did all of a storage node's work, and each further gateway thread added wake-ups and frames
([27](27-peak-rate.md)). So a node was either cheap or fast. Splitting the main loop into shard loops in the same way would have
multiplied connections, wake-ups and syncs by their number.

We first split the cost of `dense` at 100,000/s by thread and by workload. These are single 10 s samples at commit 21fcfec, on an otherwise
idle 32-vCPU machine, in microseconds of user + system time per reading. The last workload has 100 readings/s, and is scaled as if it had 100,000.

| Threads | Full load, 2.5% steal | No commands | Commands only | Wake-ups/s at full load |
|---|---|---|---|---|
| Gateways | 8.0 + 22.2 | 7.7 + 22.0 | 1.6 + 1.8 | 7,100 |
| Main loops | 10.4 + 4.8 | 7.8 + 4.1 | 5.7 + 4.0 | 4,800 |
| Write-ahead log | 1.0 + 2.8 | 0.8 + 2.3 | 0.7 + 3.4 | 10,200 |
| All, with compilers and segment writers | 57.6 | 47.0 | 19.9 | |

`send` had 36% of all samples, `recv` 8%, epoll 4%, and the two symbols that absorb wake-ups 10%. Commands alone cost two cores. We concluded
that rounds, syncs and wake-ups were the cost to attack, and that 28 µs was within reach. **That was wrong**, as the last section shows.

## The design

| Option | Verdict |
|---|---|
| A thread and connections for every loop | Not built. Entry 27 measured its cost for gateways. |
| One logical loop with parallel phases | Not built. Every phase needs a wake-up and a join. |
| A store and a write-ahead log per loop | Not built. Syncs multiply, and a change of the loop count needs a migration. [52](52-one-store-for-several-loops.md) has the alternative. |
| **Loops that move between threads, with one connection per pair of nodes** | Built |

**Threads.** Each loop has its own epoll descriptor, and a thread waits for those of its loops with `ppoll`. So a loop moves without
registering anything again, and pacing a loop is merely omitting its descriptor. Gateways have their own group of threads, because a commit
releases hundreds of sends at once, and each of the ten or so steps of a command would wait behind them.

**Pacing.** A fixed interval cannot suit both a meter and a client that waits for each reply. The total event rate cannot tell them apart,
but the time between one socket's events can. An interval of 1/32 of that time costs a waiting client 3% of its rate. It gives 6 ms for `dense`
at 100,000/s and 1.5 ms at 400,000/s, where the busiest device needs the shorter round trip. It uses the mean, so one such client among thousands of meters
gets their interval.

**Connections.** The main loop owns them, so that its filter of diverged nodes still decides before any other loop sees a frame. The contract that
a sender learns of a gap before anything later is sent needed a new rule: the main loop drops an endpoint's frames until that endpoint has
confirmed the report of the loss.

**Shards to loops.** One of K nodes leads every Kth shard. Our first function, Fibonacci hashing, failed its own test: it gave one loop 6 of a node's
16 shards. The table has the fullest of four loops relative to an even division, for 48 shards.

| Nodes | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 12 |
|---|---|---|---|---|---|---|---|---|
| Fibonacci hashing | 1.5 | 1.67 | 1 | 1.5 | 1.5 | 2.5 | 1.5 | 2 |
| **13 × index mod 48** | 1 | 1 | 1.33 | 1 | 1.5 | 1 | 1 | 1 |

## Measurements

Commit 71c534a, `dense` at 100,000/s, one run of 12 s after 45 s each, at most 0.2% steal. It still had batched io_uring sends, which
[hide up to 0.4 µs](58-socket-path.md). The generator does the same work in the first five rows, so its cores show the machine's noise.

| Shard loops | Gateway loops | µs per reading | Gateways, main group | Wake-ups per reading | Messages/s between nodes | Generator's cores |
|---|---|---|---|---|---|---|
| 0.1.0 | 4 | 51.8 | 29.8, 14.3 | 0.22 | | 4.87 |
| 0 | 4 | 39.4 | 22.4, 11.9 | 0.12 | 13,500 | 4.39 |
| 4 | 1 | 42.5 | 22.4, 13.8 | 0.12 | 23,600 | 4.87 |
| 4 | 4 | 47.7 | 26.0, 15.2 | 0.12 | 42,200 | 5.00 |
| 4 | 8 | 47.3 | 25.7, 15.5 | 0.12 | 65,800 | 4.82 |
| 4, generator in epoll | 4 | 48.7 | 28.7, 14.3 | 0.12 | 42,100 | 5.72 |

Wake-ups no longer depend on the number of loops, and eight gateway loops cost what four do. So the default is now one per processor, up to eight.
With two loops on four cores, both were 99% busy at 200,000/s with 50% QoS 2.

Messages do multiply, although TCP segments do not, and each one touches cold cache lines. A profile gave the loops' and messengers' own
code about 4.5% of the samples. It also showed that a node-wide pool of frame buffers kept allocating: every buffer grew to the largest frame, so
few fitted the pool. Commit d8ebd96 gave each queue its own buffers, gave tasks from the same thread a plain queue, and took the histogram out of short cycles.
We did not measure those three separately. After it, on an 8-vCPU machine at 40,000/s, two runs each:

| Shard loops | µs per reading | Main group |
|---|---|---|
| 0 | 82.7, 76.9 | 31.2, 31.4 |
| 2 | 77.1, 76.7 | 33.2, 32.6 |
| 4 | 82.8, 82.4 | 35.0, 36.2 |

Four loops cost their threads 14% more than none. We kept them, because they are what lets a node use more than one core for its shards.

The whole redesign ([52](52-one-store-for-several-loops.md) to [59](59-jvm-and-codecs.md)) gained only 8% by the full method
([Performance](2780-measurements-on-one-machine.md)). In those runs a reading's stages averaged 0.2 ms until its frame was sent, 4.2-4.8 ms until its entry, 1.9-2.1 ms until the commit,
and 1.0-1.1 ms in the send queue. A command waited 0.8 ms for its entry, 1.5 ms for its first commit and 2.1 ms for its second. A sync took 1.5-1.6 ms.

Single 12 s runs at 2da0524, which had four gateway loops, showed no gain at higher rates. 300,000/s had an acknowledgment p99 of 111 ms with a gateway loop
70% busy, where 0.1.0 had 27 ms. A leader's crash at 200,000/s stalled other nodes' devices for 652 ms. Runs at 400,000/s and on two nodes of four cores had 48% and 25% steal time, and missed the gates.

## What failed

- **Pinning threads.** Within one run we switched affinities every 4 s. Gateways took 28.0-28.4 µs unpinned and 28.9-29.4 pinned, and the main group 15.6-15.8 against
  15.2-15.8. Putting the write-ahead log's thread on the main group's processor saved about 2 µs in the two. [58](58-socket-path.md) tried a form that could be shipped.
- **Cubic instead of BBR, and a repeat of the loop counts on 32 vCPUs.** Steal time rose to 3-20% during those runs, so they show nothing.
- **The premise.** Syncs fell by two thirds and wake-ups by almost half, but the main group's time did not fall. Its profile is flat, and consists of first touches: a queue's tail, a
  new object, a hash table's row. A bare server that holds each acknowledgment for 10 ms takes 17 µs and not 14.6 ([58](58-socket-path.md)), which leaves 11 µs
  of the target for three replicas, five groups and the commands.

## What is left

- Hand a device's socket to the gateway loop that matches its shard. Messages and shard batches would then not multiply by gateway loops. The rows with
  one and four gateway loops suggest up to 5 µs.
- Merge the messages of loops that share a thread. The rows with 0 and 4 shard loops suggest 3 to 8 µs.
- The main loop copies all of a node's cluster traffic, which bounds a node. It was 25% busy at 300,000/s on three nodes.
