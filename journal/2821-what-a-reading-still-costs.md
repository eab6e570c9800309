# What a reading still costs, and why

This follows [the relay](2820-write-relay.md). **The targets for `dense`, 1.5 times the readings per CPU-second of 0a980aa, and for `fleet`, 12 cores, are both missed.**

## A sparse gateway

Variants ran as different gateways of one cluster, with 10,600 devices each, on six cores of a busy machine. Each row is one run. The figures are the loop thread's.

| Change | us per reading, beside the unchanged gateway | Other effect | Kept |
|---|---|---|---|
| Long timers run with the next poll | not resolved | 139 wake-ups/s, against 153 in earlier runs | yes |
| Polls every 28 ms, with a smaller young generation | 36.1 against 40.1 | 12 ms more at the p99, by calculation | as a setting: `transport.max_gateway_poll_interval` |
| Only the C1 compiler | 56.8 against 45.8 | 14 MiB less, and no optimizing compiler in a storm | no |

The optimizing compiler takes about 2 CPU-seconds per process after a start. C1 alone would cost as much again every three minutes.

In a profile at 1,500 readings/s, the send to the device is 37% with loopback's soft interrupt, its read and epoll 9%, the wait 6%, and Java about 45%. No method of that has 2.5%.
**A reading costs 40 to 47 us, and a bare epoll server [19](2521-sparse-gateways.md).** The same Java code takes 5 us in `dense`. The rest is cold caches, and only more sockets per process would warm them.

| Fitted cost | | From |
|---|---|---|
| Per reading, gateway | about 31 us | The polls of 16 and 28 ms |
| Per poll, with its frame and reply | about 160 us, or 10 ms/s | The same |
| Per storage node, for a gateway | not resolved with a relay; 1.7 us per reading without | 3 and 12 nodes |
| Per device | 0.8 KB of heap objects, and no CPU worth measuring | A histogram of 16,000 |
| Per gateway process | about 80 MiB | Below |
| Per storage node at light load | about 0.15 cores and 1,050 wake-ups/s, for 100 rounds a second | 3,180 readings/s on 12 nodes |
| Per shard | not measured again: an entry per round, at [150 to 200 us](2501-bulk-flushes-for-commands.md) | |

So 110 gateways need 7.3 cores for `fleet`, and 189 need 8.1. The 17 cores of the run on separate machines leave about 7 to the storage nodes and the rest to slower gateways; that split is an estimate.

| Not built | Why |
|---|---|
| One wake-up for the poll and the reply | It saves about 4 us, and holds each acknowledgment for up to another poll. |
| Polls and rounds of 20 ms in one phase | It would halve the rounds at today's latency, about 1.3 cores by estimate. But a late poll costs 20 ms, and one poll cannot be in phase with three sites. |
| A relay for commands and connects | With 24 storage nodes, the relays' own links and the pings of idle ones leave about 80% of the packets of a steady `grid`, and half of a storm's, by count. It needs resends in the transport. |

## Memory

| Anonymous MiB, 10,600 devices | |
|---|---|
| Without an ahead-of-time cache, in other runs | 110 |
| A storage node's cache without class linking, as before | 97 |
| A gateway's own cache without class linking | 100 |
| **A gateway's own cache, linked** | **92** |
| One `malloc` arena | no change |
| A young generation of 6 MiB | 6 less, but 7 more after three bursts, because more garbage is promoted. Not kept. |

Before that change, 108 MiB with 16,000 devices were 40 of heap, 17 of written pages of the cache, 24 of `malloc`, 14 of code and 9 of metaspace.
The jars' directories take 5 MiB of the heap. A shorter class path would save about 3, at the risk of a missing class in a rare path.

## `dense` at 100,000/s

0a980aa and b8b394b9 ran at the same time on 16 cores each of a quiet 32-vCPU AMD EPYC machine, with **42 s of warm-up and 12 s of measurement**, without ahead-of-time caches. All audits were clean.
The six nodes shared one disk, whose stalls made all runs but one miss the latency gates, so only the ratios count.

| us per reading, runs 1 to 3 | 0a980aa | b8b394b9 | Ratio of readings per CPU-second |
|---|---|---|---|
| Plain | 50.6, 43.7, 48.8 | 51.3, 44.2, 50.2 | 0.99, 0.99, 0.97 |
| of which gateways | 27.2, 25.7, 26.6 | 26.1, 24.7, 26.0 | |
| of which storage loops | 16.6, 13.6, 16.0 | 18.5, 14.2, 17.6 | |
| `--secure` | 62.7, 63.6, 60.2 | 64.4, 64.1, 62.9 | 0.97, 0.99, 0.96 |

**What the redesigns added.** Two profiles at 25,000/s, one run each, differed by the index by key (3.3% of the storage loops), outcome events (about 2%), and 1 to 1.5% each in the Kafka front end, routing and Fetch.
The index loaded every cache line of a record on three replicas, and now prefetches the two around its key. That was not measured by itself. In two of three runs the storage loops also woke 17 and 47% more often.
Their bursts may make `LoopBalancer` use a second thread more often, which was not verified.

**What stands in the way.** The target is about 33 us on this machine. The gateways' system time alone is 20 to 21, which is the devices' sockets, and their Java 5.
That leaves 7 for storage, whose system time and write-ahead log already take 9. In run 2 a slow disk cut the syncs to a third, and so bounds what longer rounds can give: 13%, at a median command of 39 ms instead of 11.

TLS adds about 7 us of user time per reading in the gateways, and 4 in the storage loops, partly because encrypted connections are not routed by shard. The cipher itself should need under 1.
A record layer that calls it directly, with one small state per connection, is the largest untried saving.
