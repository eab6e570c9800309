# The whole of `grid` on separate machines

**Layout.** 10,000,000 devices on 72 machines with 12 gateways each; 24 storage machines; five consumer machines with four members per group, in two sites; a dispatcher and a coordinator. All have 8 cores, 824 in all.
Three sites are 10 ms apart. Streams and sessions have 96 shards, because a stock consumer takes at most 1 MiB of a partition per Fetch. One site is frozen for 70 s.

```sh
scripts/scale site --workload grid --gateways 864 --simulators 576 --kafka-defaults --consumer-sites 2 --consumers-per-group 4 \
    --ramp 20 --warmup 45 --fault-delay 20 --outage 70 --duration 125
```

## First run: 63611b0c collapsed

All devices connected: half of the machines after 46.6 s, 90% after 47.2 s, and the last, with 56% steal, after 65.8 s. That is 212,000 connects a second. The run was stopped without an audit.

| Period | What happened | Why |
|---|---|---|
| Before the fault | 760,000 of 825,000 readings/s were acknowledged, with a median of 94 ms. Several percent of the devices on every machine timed out. | Five storage machines lost 2.5 to 4.4 cores. Two of them were the followers of the same shards, whose leader then committed in 520 ms. |
| | The dispatcher sent only 20,000 of 125,000 commands/s, so all expired. | Probably the generator: its producers buffered 256 batches, for 96 partitions with five requests in flight. A stock producer buffers 2,048. |
| After the fault | Acknowledgments fell to 1,000/s, with 230,000 connects and 350,000 disconnects a second. After the site's return they stayed below 170,000/s. | See below |

**The collapse.** The storage nodes' loops were 25 to 40% busy, and their machines half idle. But each machine's tunnel process was at 75 to 99% of a core, with 55,000 frames a second, nearly all of them for sessions, and commits took 160 ms.
A gateway took that delay for a queue of its own, and narrowed its window of publishes to the minimum. It completed 270 of 630 publishes a second, in the order of their arrival, so each had waited 13 s, and its device had left after 3.
Connects had no such window. So the fleet spent all of the network on connections that could never get an acknowledgment.

A fifth of `grid` has a twelfth of the pairs of gateways and storage nodes, and so fuller frames. It held on the same commit.

## Second run

**Question.** Gateways now keep a window for their usual rate, and pace connects while publishes wait. Does the whole then survive the loss of a site? The collapse appeared at no smaller size.
The layout gains six storage machines, for the tunnels' sake, and has 120 shards. The 30 storage machines are those of 102 that lose the least time in a short test.

**Result, on da27cc65: a clean audit, far outside the gates.** All five groups read all 138,189,830 readings in order. Each of 20,937,829 commands had one outcome, and all 9,061,804 reconnects resumed their sessions.
It is one run, with 5% steal time.

| Phase or request | Limit | Measured | Why |
|---|---|---|---|
| Connect and subscribe | 2 s, counted as in [entry 2860](2860-where-the-time-goes.md) | Half of the machines 45.1 s, 90% 46.5 s, the last 52.3 s | All wait for the session shards; the last had 13% steal and 14% idle |
| Highest load within about 300 ms | | 440,000 readings/s with 67,000 commands/s, during the ramp. Consumers fell behind from there on. | The tunnels |
| Acknowledgment at full load, p50 / p99 | 18 / 21 ms | 256 ms / 9.3 s | The same |
| Command, likewise | 30 / 33 ms | 383 ms / 5.3 s | The same |
| Readings/s while the site was lost | 825,000 | 470,000 to 700,000, against 1,000 in the first run | Connects now yield |
| Devices back | 64 s | Not during the outage; all were 120 s after the return, which was 85 s after the load's end | The return of the site overloaded the network again |
| Commands that expired | 0 | 5.9 million, or 38% of those after the warm-up | |
| Broker cores and resident memory | 19 cores for the sockets of readings | 157 cores, 299 GiB | 19 cores are compilers. Memory counts shared pages in each of 894 processes. |

| Period | Machines | Computing | Kernel | Waiting for disk | Steal | Idle | Disk busy | Sent, MB/s: mean, most |
|---|---|---|---|---|---|---|---|---|
| Full load, before the fault | Storage | 14 | 26 | 2 | 7 | 51 | 26 | 90, 149 |
| | Devices and gateways | 27 | 26 | 0 | 6 | 40 | 0 | 7, 7 |
| | Consumers | 12 | 23 | 0 | 4 | 61 | 0 | |
| Site lost; the storage mean includes the frozen third | Storage | 11 | 22 | 1 | 5 | 61 | 18 | 71, 125 |
| | Devices and gateways | 27 | 29 | 0 | 4 | 40 | 0 | 4, 4 |

## What stands in the way

**Packets per storage machine.** A surviving machine handled 38,000 packets a second, with its single-threaded tunnel at 87% of a core, while Onelog used 1.2 of its 8 cores. Commits that take 13 ms at a fifth took 28 to 780 ms.
Over 90% of its segments belonged to connections from gateways and other nodes. A real network card carries far more, so this run does not show Onelog's own limit. But the count is Onelog's:
readings share frames through the relay, while each command and each report of its acknowledgment is a packet of its own, because 25,920 pairs of nodes have five commands a second each.

The next design is a relay for session traffic too, or one connection per machine in place of one per gateway. Neither was built. A limit on open files above 20,000 would have the same effect, with 72 gateways in place of 864.
Pacing the session channels once they are congested, which this run had, limits the damage and does not bring the gates back.
