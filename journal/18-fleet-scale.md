# 18. Two million devices

A process may open 20,000 files, so the fleet is 128 gateway processes with 1,560 readings/s each. That is the opposite of the
one-machine benchmark, where a few gateways are busy. [Performance at scale](2782-measurements-at-scale.md) has the results. Each
comparison here is a single run, and those on one machine shared it with other heavy jobs.

## Many slow gateways do not batch

At one poll per millisecond, such a gateway has half a reading per storage node per poll, and wakes for almost every packet.
One knob fixes both: the poll interval of the whole loop. These four ran side by side, with 15,600 devices each:

| Poll interval | Gateway CPU, % of a core | Acknowledgment p99 |
|---|---|---|
| 1 ms | 19.7 | 14 ms |
| 4 ms | 13.5 | 17 ms |
| 8 ms | 10.6 | 25 ms |
| 8 ms, C1 compiler only | 14.6 | 25 ms |

The interval now grows with the number of live gateways, up to 8 ms, so small clusters keep their latency. With 128 gateways a
storage node received 15,100 frames/s of 4.4 readings. 16 ms was not tried: three intervals would fill the gate. The
remaining profile is flat and over half kernel, as expected of connections that are touched once in 10 s.

**Pacing broke accepting.** The first storm reconnected at a flat 900 devices/s per gateway. Netty's epoll transport accepts
one socket per poll, which at 8 ms would have been 125/s. The listener now accepts up to 128.

## A small JVM

With 16,000 idle connections, the default JVM options took 273 MiB and `bin/gateway.options` 127 MiB: 34 GiB against 16 for the fleet.
C1 alone would save 12 MiB more, and cost 40% more CPU. The heap has no upper limit of its own, because a burst needs it.

## Collector pauses on storage nodes

With 1 GiB of sessions and G1's defaults, young collections took 45 to 140 ms. Most of one pause (39 of 54 ms) was the scan of dirty
cards. The first guess, QoS 2 fences, was wrong: they store no reference. `-XX:MaxGCPauseMillis=20` gave 7 to 25 ms once the fleet had
connected, and 30 to 110 ms while sessions were being created. The 30-minute run had begun before this change.

## Two queues that were bounded too late

Both changes came from arithmetic, and **neither was measured against its absence**.

- After a failover, every gateway attaches all its connections again: 670,000 requests on three nodes, handled within one poll.
  `SectionQueue` handles 1,024 per loop cycle, so publishes interleave. Pacing in the gateways was rejected, because it
  changes the order of attaches and connects that the protocol relies on; a queue in the receiver is only network delay.
- A burst lets 128 gateways send 16 MiB each, into queues that commands share. The gateways now divide 4 MiB per storage node. An
  equal part per shard would limit one hot shard to 250 kB/s, so a channel's part follows its backlog. No write was refused in the
  burst. Commands still waited 1.9 s, while the simulators lagged as much and the gateway machines' tunnels were at their limit.

## The test network

The first layout had 16 gateway and 14 simulator machines, sized by cores. It collapsed with a million retransmissions per
machine, because each tunnel has one thread. Twice the machines carried the load. Latency stayed above the gate, and in two runs a single
storage machine kept consumers 30 s behind. The fetch path was the first suspect, but in the second run the disk was 1% busy and the
sockets held 2 MB unsent, with 4% retransmitted.

## The generator

- Devices chose dead gateways again and again, and backed off for up to 10 s. They now avoid a failed address, as a load balancer does.
- A simulator that opened 2,400 sockets at once delayed its other devices by 2.5 s. Reconnects now interleave with readings.
- The 30-minute run lost a machine 10 s before its end, and with it the audit. That machine's only worker was a monitor, which holds no
  ledger. Losing a monitor should cost its samples only; it still aborts the run.
- The follower's out-of-sync gauge is 0 until its first sample, which made a catch-up look finished. The script reads the in-sync sets.

## Catch-up

Four chunks in flight per leader gave 230 MB/s, and eight gave 270. But with eight, the slow start while sessions are applied grew from 12 to
about 20 s, and command p99.9 from 0.4 to 1.4 s. The default stays at four.

With a capped disk, catch-up used the whole cap at first. Once most replicas were live, the disk wrote only 95 of 157 MB/s, and the last 24 replicas had not
finished 45 s later. The probable cause is the pause after each bulk write while syncs are slow: it has no floor above the ingest rate.

## Open

- A returning node applies session-shard chunks on its main loop. With 1,000,000 sessions, the first 12 s moved only 16 MB/s, and the
  controller declared that node dead three times. It led no shard yet. Installing a snapshot, or applying in slices, would avoid it.
- Catch-up on a slow disk needs that floor.
- Scans and catch-up back off when the local sync is slow, but not when the network is. Commit latency would be the better signal.
- A lost node's leaderships go to two neighbours, not to all five other nodes.
