# Where the time goes at full size

## Questions

Each was written down before its cluster started. One machine holds 900,000 devices at saturation and has no network, so it can answer none of them.

1. With 2,000,000 devices, are the machines busy, waiting or held up by a few, before, during and after the loss of a site? (268 cores, the layout of [entry 2601](2601-site-loss-on-separate-machines.md))
2. Which wait of a Fetch makes consumers fall behind on idle machines? (120 cores; [entry 2861](2861-lagging-consumers-read-from-leaders.md))
3. What do the write relay, the new order of connects and the direct reads change, and does a fifth of `grid` hold? (268 cores)
4. Which limit does the whole of `grid` meet? (824 cores; [entry 2862](2862-whole-grid.md), which also has its table)
5. Do the promises hold for 30 minutes with every feature on? ([entry 2864](2864-thirty-minutes.md))

## Method

`scripts/scale site --kafka-defaults --response-timeout 3 --gateways 189 --simulators 126`, summarized by `scripts/scale-timing`. Nine storage and 21 device machines have 8 cores, and five consumer machines 4.
Three sites are 10 ms apart, and one of them is frozen for 35 to 40 s. Traffic between machines passes tunnels that use the machines' own cores. Every column is **one run**, with a clean audit.
"Before" has the brokers of e9580596, with all groups in one site. "After" is 63611b0c on other machines, with the groups in two sites. The hypervisor took 15% and 9% of the time, so part of the difference is the machines'.

## `fleet`: the time beside its limit

| Phase or request | Limit | Before: half, 90%, last machine | After | Why the last was last |
|---|---|---|---|---|
| Connect and subscribe | 1.4 s | 19.9, 21.5, 32.9 s | 18.5, 21.1, 34.8 s | A slower machine: 53 to 55% steal, 7% idle |
| The lost site's devices are back | 14 s | 15, 16, 16 s | 15, 15, 18 s | After: a slower machine, with 60% steal |
| Consumers are within their gate again | With those devices | Never: behind before the fault | Two groups with those devices, three never | Before: a demoted node, see below. After: [a bug](2863-readers-stuck-behind-the-cache.md) kept them 8 s behind, and one machine also had 50% steal. |
| Longest wait of a command in the other sites | 0.9 s | 2.8 s | 1.5 s | Waiting for the elections |
| **Steady load, p50 / p99** | | **Median machine; worst machine** | | |
| Acknowledgment | 18 / 21 ms | 48 / 109; 71 / 151 ms | 50 / 70; 75 / 134 ms | Steal on that device machine |
| Command | 30 / 33 ms | 91 / 172; 105 / 195 ms | 51 / 67; 68 / 96 ms | The same |
| Publish to consumer | 25 / 30 ms | 15 / 27; 22 / 31 s | 91 / 184; 373 / 4,080 ms | The consumer machine with 50% steal |
| Broker cores before the fault | 4.6 | 23 to 26 | 20 to 21, and 17 once the compilers are idle | |

The limits are calculated, not measured:

- A connect is three exchanges on each side of a socket, at the 19 us of a bare epoll server, on the 168 cores of the device machines. The generator's own cost and cold JVMs are not in it.
- A device notices silence at its next reading: 10 s, plus its timeout of 3 s and its reconnect window of 1 s.
- The controller declared the site dead after 0.87 s, nearly all of it the failure timeout. An election then needs two round trips.
- An acknowledgment needs the round trip to the leader (2 or 10 ms), one between sites, and a sync of 1 ms. A command needs two commits and two one-way trips.
- The cores are 200,000 readings at 19 us, with a second exchange for a fifth of them.

## What the machines did

Percent of each machine's time, from `/proc/stat`, as the mean of its kind. "Kernel" is system and interrupt time, which is nearly all sending and receiving, tunnels included. Idle time is spent waiting for the next packet.

| Period | Machines | Computing | Kernel | Waiting for disk | Steal | Idle | Disk busy | Sent, MB/s: mean, most |
|---|---|---|---|---|---|---|---|---|
| Connect, up to 90%, after | Storage | 20 | 23 | 1 | 11 | 45 | 27 | 11, 17 |
| | Devices and gateways | 38 | 24 | 0 | 10 | 29 | 0 | 1, 1 |
| Steady, before | Storage | 8 | 22 | 1 | 15 | 54 | 21 | 75, 214 |
| | Devices and gateways | 13 | 18 | 0 | 14 | 55 | 0 | 6, 6 |
| | Consumers | 7 | 10 | 0 | 11 | 72 | 0 | |
| Steady, after | Storage | 8 | 19 | 1 | 4 | 68 | 19 | 84, 126 |
| | Devices and gateways | 12 | 13 | 0 | 10 | 65 | 0 | 5, 5 |
| | Consumers | 7 | 14 | 0 | 14 | 65 | 0 | |
| Site lost, up to 90%, after | Storage | 12 | 16 | 1 | 4 | 67 | 14 | 74, 133 |
| | Devices and gateways | 20 | 20 | 0 | 14 | 47 | 0 | 5, 6 |

The machines mostly wait. After the changes, an acknowledgment's 50 ms are, by the nodes' stage timers: up to 16 for the gateway's poll, 1.5 until its frame leaves, and 43 for the round trip, of which the leader's batching
takes 4 and the commit 12 to 26. The other 15 to 25 are the two hops through the relay and their tunnels. Two thirds of the gateways are not in the site that they name, so their first hop crosses sites too.

## What the first run chose

| Finding | Kind | Change |
|---|---|---|
| The kernel took nearly three times the storage nodes' own time, mostly for small packets | Busy | A relay merges the gateways' frames |
| One demoted node made the site's other two forward its reads, and all groups fell behind | Tail | [Lagging consumers read from the leader](2861-lagging-consumers-read-from-leaders.md) |
| Commands crossed sites several times | Waiting | Sessions are led with their commands, which is later than "after" |
| A fifth of `grid` collapsed after the fault, with 2.4 million failed connects and 284,000 expired commands | Waiting | Connects go newest first, and a hand-over no longer rebuilds sessions |

## A fifth of `grid`

| | Before (18% steal) | After (8% steal) |
|---|---|---|
| Acknowledgment p50 / p99 before the fault, median machine | 56 / 180 ms | 51 / 119 ms |
| Command, likewise | 123 / 266 ms | 70 / 102 ms |
| Publish to consumer, likewise | 4.9 / 11.6 s | 89 / 176 ms |
| Longest wait of a command: other sites, lost site | 70 s, 6.6 s | 1.6 s, 5.6 s |
| Failed connects; expired commands | 2,410,901; 284,082 | 0; 0 |
| Broker cores before the fault | 28 to 37 | 26 to 32, and 19 once the compilers are idle |
