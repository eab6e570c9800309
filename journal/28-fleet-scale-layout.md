# 28. The fleet within its gates

[The first runs](18-fleet-scale.md) with 2,000,000 devices never met the 50 ms gate. This entry is the second attempt.
[Performance at scale](2782-measurements-at-scale.md) has the results. Every comparison is one run against one run, on virtual
machines whose speed changed by the minute, so only large differences mean anything.

## Devices next to their gateways

Every packet between machines passes a single-threaded tunnel. With simulators and gateways on the same 22 machines, only
batched frames do.

| Machines for devices | Storage nodes | Gateway | Acknowledgment p99 |
|---|---|---|---|
| 3 cores, 6 gateways and 6 simulators each | 6 | polls and sends every 8 ms | 70 to 190 ms per second |
| the same | 9 | the same | 130 to 1,100 ms per second |
| 6 cores, 5 and 5 | 6 | the same | 60 ms |
| the same | 6 | polls every 8 ms, sends every 16 | 49 ms |
| the same | 6 | polls every 6 ms, sends every 12 | 57 ms for 30 minutes; 39 ms in the median second on other storage machines |

The first guess, that three cores would do, was wrong: 13 JVMs and the tunnel kept them 75% busy, and the run queue was the latency. Simulators
also woke for every packet, and now poll every 2 ms.

The layout has a price. Over loopback the sender also runs the receiver's TCP input, so the gateways take 12 to 13 cores, and not 8.6.
We did not separate that from the machines being slower. Huge pages for the gateways saved 13% of user time and added 5% of
system time, and a young generation of 4 MiB changed nothing; each ran beside the default on the same machines. Neither was kept.

## The poll interval is paid twice

A reading waits for one poll, and its result for another. Sending at every second poll halves the frames, which the storage
node's tunnel and main loop pay for, and still reads results at every poll. Polling every 4 ms cost about 3 cores and gained
nothing that the noise let us see. 6 ms is a compromise that was chosen by arithmetic, not by measurement.

## Stolen time decides the tail

A storage machine that lost 1% of a core to the hypervisor committed in 7 ms on average, one that lost 85% in 15 ms, and one that
lost 148% in 32 ms. In the first 30-minute run, by the worst storage machine of each 10 s:

| Stolen, % of a core | Seconds | Median of their acknowledgment p99 | Within the gate |
|---|---|---|---|
| under 20 | 840 | 45 ms | 80% |
| 20 to 50 | 290 | 49 ms | 58% |
| over 50 | 550 | 61 ms | 5% |

The stolen time moved between machines, so choosing them helped only by luck. In that run it once held a node's output
below what the consumers needed for four minutes, and they fell 39 s behind. In another, a source of a catch-up
lost a quarter of its CPU time and its tunnels fell to a few MB/s. A healthy follower left its ISRs, and 6% of the readings waited up to 19 s. That run was abandoned without
an audit. A leader that is slow but alive does not hand over its shards.

## Session snapshots in slices

Encoding, restoring and replaying 42,000 sessions ran in one loop cycle per shard or per chunk. Another thread would need
locks or immutable sessions, and the simulator could not run it. Instead the loop does 32 KiB per cycle. A snapshot stays consistent
by copy-on-write: a session that is about to change is encoded first, which costs one `int` per session. A follower acknowledges a
chunk only when it is applied, so it cannot look caught up while its state is not. The returning node was declared dead up to five times before, and
not once in the two runs whose logs we checked.

## Pacing background reads

The old rule paused after each read or bulk write while the local sync was slow. It ignored the network and had no floor. Now each
class of reads has a rate that follows the latency of replicated commits, and bulk writes do not pause. It took four versions:

| Slow means | Result |
|---|---|
| over 10 ms | With one node down and noisy machines, commits were always slow. Catch-up stayed at its floor, and **the live consumers fell 38 s behind**: their floor of twice the write rate was too low for a node that leads half of what it writes. It is now three times. |
| also over 1.5 times a baseline, learned while reads are near the floor | Scanners are bursty, so the baseline learned their own effect. 1.8 GB/s, command p99.9 299 ms. |
| the same, learned while the limit is at the floor | Selection bias: the limit is there because latency is high. 1.7 GB/s and 194 ms for 30 s, but 2.1 GB/s and 287 ms over 100 s with a catch-up. |
| the same, learned only without background reads | Kept. 1.2 GB/s and command p99 136 ms over 85 s with a catch-up. Its p99.9 was 416 ms, from four seconds that we did not trace. |

Catch-up stayed near 180 MB/s with a threshold of 10 or 20 ms. We suspected the pacer, the four slots and the disk (2 GB/s) in turn. Then plain TCP
from the same three leaders, under the same load, reached 193 MB/s: one pair of machines carries about 60 MB/s. The average is lower than the plateau, because
the leaders have unequal shares and finish one by one. A leader also keeps its shards while it still sends chunks to the preferred replica's node; that was not measured by itself.

## The storm

| Change, cumulative | Storage nodes | Recovery p99 / longest | Connected devices, command p99.9 |
|---|---|---|---|
| None | 6 | 6.5 / 9.0 s | 1.1 s |
| Simulators without C2; gateways without uncommon traps | 6 | 4.6 / 5.4 s | 3.2 s |
| 3 connects in flight per gateway and shard, not 128; 256 requests per cycle, not 1,024 | 9 | 2.3 / 3.7 s | 0.6 s |

The C2 compiler took over half of the CPU on the device machines during the storm: per machine and 4 s, 7 CPU-seconds in the simulators and 5
in the gateways. `PerMethodTrapLimit=0` lowered the gateways' part by about a quarter. Once the devices came faster, the storage nodes became the
queue: 128 per gateway and shard admitted the whole storm, in front of the acknowledgments of connected devices. The last row changes three things at once.
The 34 s tail of the first attempt is gone, probably because resets no longer cross a tunnel.

Connected devices still miss their gates for about 4 s. The shards of the dead node need an election and 220,000 attaches, and the
device machines, which run the simulators too, are saturated.

## The burst

4 MiB in flight per storage node let the readings and their five copies to consumers fill the tunnels: command p99 was 450 to 650 ms in the
seconds of a burst. With 1 MiB it was 110 to 150 ms, and the burst took 4 s instead of 3. A priority lane was not needed. Small clusters keep 4 MiB,
because one node of theirs may take several times the rate.

## The heap

With 400 MB of sessions in a heap of 850 MB, G1 marked continuously during a scan, and its mixed collections took 15 to 35 ms.
`MinHeapFreeRatio=60` ended that, but each growth of the heap paused the node for 130 to 400 ms, so it was reverted. `-Xms2g` has neither problem, but
is wrong as a default for small nodes.

## A producer that never recovered

While 88 Java producers overloaded the cluster and leaders changed, one got `OUT_OF_ORDER_SEQUENCE_NUMBER` once a second for over 100 s. The
client limits batches in flight per connection. So a batch can wait on a former leader while more than five later ones commit on the next, and its
retry is then older than all that the shard remembers. That cause is inferred from the counters, not from a trace. Such a batch now gets `DUPLICATE_SEQUENCE_NUMBER`, unless the
producer's state may have expired, in which case the sequences may have a gap.

## Lost machines

The first 30-minute run again lost a machine, after 28 minutes, together with an unrelated one. The benchmark now continues: it audited the other 353 million
readings, and reported the five lost simulators as findings. Waiting for their commands costs one timeout.

The second run held its gates for 16 minutes, and then lost two storage machines, six minutes apart. They were the two that had been chosen for having no stolen time. They shared
their shards, so half of the session shards had no quorum. Retention waits for an answer from every session shard, and stopped on the healthy nodes too, whose
disks filled. That run has no audit. A short run with 8 ms polls is the only one of the full fleet that both met every gate and has a complete audit.

## Open

- One unavailable session shard stops retention for all streams. That protects unread commands, and makes a long outage need spare disk.
- A lost node's leaderships and its catch-up fall on two or three neighbors. Spreading replicas wider would speed both, and cost frames.
- A scan's floor is three times that of catch-up, so on a congested leader the scan gets the larger part.
- Groups that have fallen behind share their class with scans. More than seven of them on a slow node may not catch up until the latency falls.
