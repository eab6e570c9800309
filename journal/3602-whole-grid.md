# The whole of `grid`, with forwarded session frames

The layout and command are those of [entry 2862](2862-whole-grid.md)'s second run, with `-Xmx12g` on the 30 storage machines, which again were those with the least steal in a short test.
It is **one run** of 202429d0, with 12.5% steal. That entry's run had other machines, 5% steal and an older build, so no single change is shown to cause the difference.

**The audit is clean:** five groups read all 132,000,226 readings in order, each of 20,000,000 commands had one outcome, and all 4,704,560 reconnects resumed. **The gates are missed.**

| Phase or request | Limit | da27cc65 | 202429d0 | Why |
|---|---|---|---|---|
| Connect and subscribe: half of the machines, 90%, last | 2 s | 45, 47, 52 s | 51, 56, 59 s | The last had 32% steal |
| Load before the fault | 825,000 readings/s and 125,000 commands/s | Latencies of seconds above about half of it | All of it | |
| Acknowledgment, p50 / p99 on the median machine | 22 ms | 256 ms / 9.3 s | 67 / 226 ms | A plain round trip between sites took 19 / 100 ms over the run |
| Command, likewise | 23 ms | 383 ms / 5.3 s | 129 / 446 ms | That, and two bulk rounds of 20 ms |
| Consumed before the fault | 4,125,000/s | Behind | 3,430,000/s, and over 30 s behind | Not isolated |
| Readings/s while the site was lost | 825,000 | 470,000 to 700,000 | 805,000 on average | |
| Commands that expired | 0 | 5.9 million, 38% | 517,000, 3.3% | |
| Longest wait of a command: other sites, lost site | 1.2 s | | 112 s, 27 s | Devices of surviving gateways gave up too, and some came back only after the load's end |
| Consumers have read everything | | | 120 s after the load's end | |
| Broker cores and resident memory | 19 cores | 157, 299 GiB | 139, 280 GiB | 17 cores are compilers |

| Percent of the time | Computing | Kernel | Waiting for disk | Steal | Idle | Disk busy | Sent, MB/s: mean, most |
|---|---|---|---|---|---|---|---|
| Storage, before the fault | 15 | 25 | 2 | 10 | 47 | 27 | 110, 189 |
| Devices and gateways | 22 | 18 | 0 | 13 | 46 | 0 | 7, 7 |
| Consumers | 13 | 23 | 0 | 9 | 54 | 0 | |
| Storage, site lost, with the frozen third | 11 | 19 | 1 | 8 | 60 | 17 | 89, 173 |

## What stands in the way

1. **Packets.** A storage machine still handles 35,000 to 57,000 a second, and a plain round trip within a site rose from 3 ms to 10, with a p99 of 77. There were 35 demotions.
   [Entry 3480](3480-forwarded-session-frames.md) expects the traffic between storage nodes to be the rest. That was not counted here.
2. **Consumers.** Each group needs 330 MB/s of payload, and its one machine received 200 to 380 after the fault, while half idle. Whether the tunnels or the site ports bound that is unknown.
3. **The site's return** was worse than its loss: it set off a second wave of disconnects, and the acknowledgments' p99 per second reached 115 s. Its cause was not isolated.
