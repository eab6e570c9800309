# Where the time goes at full size

## Questions

Each was written down before its cluster started. One machine has no network and holds under half of the devices, so it can answer none of them.

1. On the same machines, how do the builds differ in `fleet`'s latencies, a site's loss and the fleet's return, and which waits remain? How much of each tail is the machines' own? (264 cores)
2. Side by side with e9580596, what do the merged changes gain? (264 cores)
3. Which limit does the whole of `grid` meet once session frames are forwarded? With three times the device machines, how fast can the brokers resume `fleet`? (940 cores; [entry 3602](3602-whole-grid.md), and the faults below)

## Method

Nine storage and 21 device machines of 8 cores, five consumer machines and a coordinator, in three sites 10 ms apart. Devices reach gateways over loopback. All builds ran under one generator, and every audit was clean, apart from two runs that my harness ended early.
The first set of machines lost 2 to 5% of its time to the hypervisor, and the second 10 to 20%. In the second, I replaced the nine machines that lost most in a short test, after the runs marked "unselected".
Beside each run, 17 or so machines timed a byte's round trip over plain TCP to three storage machines, ten times a second. Runs are shorter than the method asks, unless marked.

```sh
scripts/scale steady --sites 3 --gateways 126 --simulators 126 --kafka-defaults --warmup 45 --duration 30
```

## `fleet` without a fault

Second set, alternating, in ms. The limits are calculated: an acknowledgment needs a round trip to a leader in another site, one to a follower and a sync; a command one commit and two one-way trips.

| | Limit | e9580596 | 202429d0 | Ratio of medians |
|---|---|---|---|---|
| Acknowledgment, p50 | 22 | 44.8, 53.2, 49.4 | 53.5, 43.8, 50.2 | 1.02 |
| p99 | | 123, 145, 135 | 144, 151, 164 | 1.11 |
| Command, p50 | 23 | 59.1, 91.1, 66.0 | 39.4, 34.8, 39.9 | 0.60 |
| p99 | | 206, 322, 283 | 143, 140, 185 | 0.51 |
| To a consumer, p99 | 30 | 473, 30,540, 23,724 | 619, 2,359, 1,409 | |
| Broker cores | 4.6 | 23.8, 26.0, 23.9 | 22.8, 23.1, 23.0 | 0.96 |
| Steal, % | | 15, 17, 19 | 15, 12, 16 | |
| Plain round trip between sites, p50 | 10 | 12.3, 14.5, 12.8 | 13.2, 12.3, 12.1 | |
| p99 | | 31, 48, 37 | 35, 37, 43 | |

Unselected, for 60 s after 60 s, one run each: e9580596 had an acknowledgment's p50 and p99 of 51 and 684 ms, and a command's of 94 and 2,015; 526a4fdf had 52 and 144, and 46 and 165. Consumers fell over 50 s behind on both.

**The machines' share.** An acknowledgment is about three round trips in series, and each exceeds 31 to 48 ms once in a hundred. So the machines alone put its p99 near 70 ms, by estimate; the rest is ours, or stalls of the device machines, which the probe does not time.
The worst device machine, with 55% steal, had twice the median machine's p50. Acknowledgments gain nothing here, probably because round trips above 40 ms select the longer period.

On the first set, one run each, the changes had these gains by themselves:

| Build | Acknowledgment p50, p99 | Command p50, p99 | Cores |
|---|---|---|---|
| 6f6be70f | 52.2, 91.6 | 42.8, 73.7 | 18.5 |
| With [aligned phases](3440-aligned-publish-path.md) | 40.4, 64.5 | 44.0, 95.2 | 23.3 |
| With [overlapping commits](3420-overlapping-commits.md) | 50.7, 75.8 | 28.0, 61.4 | 19.0 |

| Percent of the time, 202429d0's second run | Computing | Kernel | Waiting for disk | Steal | Idle | Disk busy | Sent, MB/s: mean, most |
|---|---|---|---|---|---|---|---|
| Storage, steady | 9 | 20 | 2 | 12 | 57 | 24 | 82, 191 |
| Devices and gateways, steady | 12 | 13 | 0 | 12 | 62 | 0 | 5, 5 |
| Consumers, steady | 6 | 12 | 0 | 11 | 70 | 0 | |
| Storage, first connects up to 90% | 23 | 23 | 1 | 14 | 38 | 27 | 11, 19 |
| Devices and gateways, likewise | 32 | 20 | 0 | 12 | 36 | 0 | 1, 1 |

First connects finish on half of the machines after 20.0 s, on 90% after 21.6 and on the last, with 27% steal, after 21.9. Plain TCP from one storage machine reached 151 to 341 MB/s on the first set, and 82 to 350 on the second, with one connection.

## On one quiet machine

Alternating, 32 vCPUs, no steal unless stated: `scripts/benchmark fleet --devices 100000 --nodes 6 --sites 3 --gateways 6 --devices-on-gateways --warmup 30 --duration 15`, and `dense --ramp 10 --warmup 45 --duration 20`.

| | e9580596 | 202429d0 | Ratio |
|---|---|---|---|
| `fleet`: acknowledgment p50, ms | 35.1, 34.8, 34.8 | 30.6, 29.4, 30.2 | 0.87 |
| Command p50 | 36.9, 35.8, 36.6 | 25.5, 26.2, 25.9 | 0.71 |
| Cores | 3.7, 3.4, 3.5 | 4.3, 4.1, 4.3 | 1.22 |
| `dense`: us per reading | 47.9, 64.6 (21% steal), 47.1 | 45.1, 44.9, 47.5 | Within the noise |
| Acknowledgment p99 | 22.0, 63.5, 22.5 | 21.6, 22.1, 22.0 | |
| Command p99 | 16.1, 75.3, 16.3 | 13.6, 14.5, 14.2 | |

Beside 6f6be70f on a second such machine, the medians of three runs were 30.0 against 47.1 ms for an acknowledgment, 26.6 against 37.9 for a command, and 4.7 cores against 4.1.

## Faults, one run each

| Case | Limit | Result | Why the last were last |
|---|---|---|---|
| A fifth of `grid` with wills; the controller's site freezes. Longest wait of a command in the other sites, and in the lost one | 1.2 s | e9580596: 1.89 and 6.0 s. 526a4fdf: 1.85 and 5.8 s | The new controller declared the site dead after 0.95 s. Elections and resends take the rest. |
| The same, first set, with the controller elsewhere | 1.2 s | 6f6be70f: 1.48 and 5.3 s | The same |
| `fleet` resumes after its storage nodes were frozen for 20 s: half, 90%, last | [About 11 s](3400-resumes-after-an-outage.md) | 6f6be70f, first set: 15, 20, 29 s. 202429d0, second set: 18, 29, 40 s | The device machines were 90% busy, but see the next row |
| The same with 63 device machines; stopped before its audit | | 202429d0: 16, 29, 39 s | Device machines were 66% idle. Storage machines lost 21% of their time, one of them 59%, and were demoted in turn. |
| A follower 180 million records behind, beside five scanners: in sync; command p99.9 | 60 s; 200 ms | d5f8c0be, first set: 71 s; 356 ms. 72bfe701, second set: 83 s; 185 ms | [Steal, a demotion and handovers](3465-idle-shards-returned-at-once.md) |
| Five groups, with one storage machine of their site capped at 130 MB/s: p99 | 1 s | 6f6be70f: 3.1 s | The node is demoted, returns, saturates, and is demoted again |

The release's 5.0 s after a site's loss did not repeat, so this round cannot claim that gain. In the first row the consumers' machines may not have been in the site whose ports they used.

## What stands in the way

| Target | State | Obstacle |
|---|---|---|
| T21 | Met in all four runs since the release | Nothing was changed for it. 0.95 s of the 1.85 is the failure timeout. |
| T22 | Missed | Under 10% of the devices are back after 8 s, also with idle device machines, while gateways drain the readings of their lost connections. So the device machines' CPU is not the only limit, as entry 3400 concluded. Larger admission windows gained nothing, but were tried only with busy device machines. |
| T23 | Commands: met on one machine, and missed on many (0.60). Acknowledgments: missed. | A publish to another site needs 31 ms on these machines without any timer. Shorter timers cost packets, which lengthen every round trip. |
| T24 | Missed | A demoted node's two neighbours must send three shares and receive one. Moving partitions gained on one machine and not at full size, so it is off. |
