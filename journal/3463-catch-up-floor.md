# Catch-up has the floor of historical reads

**Problem.** A follower 180 million small records behind, beside five scanners, was not in sync after 125 s on e9580596. It received 100 to 137 MB/s.

**Inference.** Scans and catch-up slow down on the same signal, and scans had three times the floor. At its floor of 33 MB/s per leader, catch-up from three or four leaders gives the observed rate.
The limits of that run were not kept. [An earlier run](2704-history-and-catch-up-measured.md) on one machine also fell to that floor's order, and did not with the higher one.

**Change.** Both floors are three times the live writes.

One run each at full size, with `scripts/scale follower --sites 3 --groups 1 --scanners 5 --backlog 540000000 --backlog-bytes 16` and clean audits:

| Build | In sync after | Mean | Plateau of the follower's input | Command p99 / p99.9 |
|---|---|---|---|---|
| The old floor | 71 s, with 10.4 GB | 146 MB/s | 220 MB/s | 119 / 356 ms |
| The new floor, and `transfers_per_peer` of 8 | 38 s, with 9.3 GB | 246 MB/s | 300 to 375 MB/s | 192 / 375 ms |

**These runs do not show the floor's gain.** The replicas were placed differently. In the first run two leaders that also served the scanners supplied 86% of the bytes, and in the second one of three did. Such a leader sent about
90 MB/s in both, so it was above the old floor in the first. The second also had a [slow node](3462-heap-growth-paused-nodes.md). Plain TCP was not measured, so the share of the spare rate is unknown.

`transfers_per_peer` stays at 4, because 8 doubles the memory of a follower with a slow disk and the link rate that a chunk's timeout requires. The new floor with 4 transfers was not run at full size.

**What remains.** A follower's shards have two or three leaders, and the one with the most finishes alone. Reading from the other follower too would double the sources.
