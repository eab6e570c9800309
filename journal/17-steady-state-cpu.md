# 17: CPU per reading in the steady state

## The problem

The [baseline](00-baseline.md) used 4.5 cores at 50,000 readings/s and 5.2 at 100,000/s, where it was
saturated. A cost that barely grows with the rate is a cost per cycle, not per reading. Its one
gateway thread per node was the limit, at about 35,000 readings/s.

Unless a row says "idle machine", the figures come from `dense` at 100,000/s on a 32-vCPU machine with
a load average of 45 to 75 from builds and tests. That inflates CPU time by up to a factor of two, so
only neighbouring rows compare, and each is one run of 8 to 16 s.

## Where a reading's time goes

A profile of one node with kernel stacks, before the socket changes below, in microseconds of CPU per
reading that the node's gateways received:

| Thread | Part | µs |
|---|---|---|
| gateways | `send` of acknowledgments, with the loopback delivery to the generator | 24.0 |
| | of which waking a generator thread | 5.3 |
| | `recv` and `epoll_wait` | 4.7 |
| | Netty's channel, pipeline and outbound buffer | about 5 |
| | MQTT, mapping, batching, acknowledgment order | 4.0 |
| main loop | leader, two followers' share, sessions, five Fetch streams | 15.2 |
| storage | write-ahead log, segments | 4.7 |

The product's own code on the gateway is a tenth of the thread. The profile of the main loop is flat:
no method has more than 4%.

## Changes

| Change | Result |
|---|---|
| Two gateway threads instead of one | Still saturated: acknowledgment p50 508 ms, with the generator lagging too |
| Busy loops sleep on a 1 ms timer instead of on their sockets (`PollPacer`), with a higher scheduling priority for the run | p50 11 ms, p99 26 ms, 6.2 cores. The two causes were not separated |
| The same with four threads, idle machine | 6.6 cores, p99 12.2 ms, command p99 22.5 ms |
| Group commit 3 ms, gateway poll 2 ms, no batch timers, huge pages; idle machine | 6.15 cores, p99 14.5 ms, command p99 24.6 ms |
| The generator polls on a 400 µs timer | System time of the gateways 1.03 to 0.85 cores per node, across the two machines |
| Sockets registered with epoll directly, with huge pages | User time of the gateways 0.45 to 0.32 cores per node; 6.6-6.9 to 6.0 cores in all |

**Pacing** removes wake-ups, and costs half an interval per hop. It applies only above two events
per interval, so a lightly loaded cluster answers at once.

**The generator's timer** is a correction of the measurement, not a gain of the product. On loopback
the sender runs the receiver's TCP input and wakes its thread, so the broker paid for waking a dozen
mostly idle generator loops. It applies to every system under test, and the comparison with the
baseline uses the new generator on both sides.

**Direct sockets** also remove the pooled buffer per acknowledgment: all connections of a loop write
into one staging buffer. The price is that a node needs Linux. A second implementation on the JDK's
selector would have been code that production never runs.

## epoll against io_uring

Commit 668885d runs the broker on Netty's io_uring channels with a provided buffer ring
(`-Donelog.io_uring=true`). Alternating runs, both on channels:

| | Cores | Acknowledgment p50 |
|---|---|---|
| epoll | 6.93, 6.61 | 11.2, 9.6 ms |
| io_uring | 7.13, 6.95 | 12.1, 12.2 ms |

The bare server gains 11% from io_uring ([13](13-peers-and-roofline.md)), but the cost of a send is
the TCP stack and not the system call, and Netty's completion handling takes the gain back. epoll
stays; it also works where containers forbid io_uring.

## Choosing the defaults

Commit 08c6bb8 on an idle 32-vCPU machine with at most 0.1% steal time; `dense` at 100,000/s, one run of
8 s after 14 s of warm-up each. All rows but the first have publish and session batch intervals of 0
instead of 1 ms, and a pre-touched heap of 1 GiB; "fixed" is a young generation of 256 MiB.

| Gateway threads | Gateway poll, ms | Main poll, ms | Group commit, ms | Collector | Cores | of which gateways, main loops | Acknowledgment p99, ms | Command p99, ms | Longest pause, ms |
|---|---|---|---|---|---|---|---|---|---|
| 4 | 1 | 1 | 2 | G1, defaults | 6.28 | 3.47, 1.47 | 18.2 | 28.2 | 39 |
| 2 | 1 | 1 | 2 | G1, fixed | 5.49 | 2.84, 1.28 | 13.4 | 23.6 | 6 |
| 2 | 2 | 1 | 2 | Parallel, fixed | 5.08 | 2.66, 1.22 | 15.9 | 23.9 | 17 |
| 4 | 2 | 0.5 | 2 | ZGC | 6.56 | 3.38, 2.31 | 18.2 | 31.5 | under 1 |
| 3 | 2 | 1 | 3 | G1, fixed | 5.25 | 2.81, 1.20 | 14.1 | 23.8 | 5 |
| **2** | **2** | **0.5** | **1** | **G1, fixed** | 4.75 | 2.30, 1.33 | 10.8 | 16.9 | 5 |

Several settings change between rows, so the times per thread are the only way to separate them, and
they are noisy: the gateways of rows 3 and 6 have the same settings and differ by 15%.

- **Gateway threads and their poll interval** set the number of cycles, and each cycle costs a wake-up
  and a frame to every storage node. 12,000 cycles/s took 3.5 cores, 6,000 took 2.8 (3.4 with ZGC), and
  3,000 took 2.3 to 2.7. Two threads halve a node's peak rate; the default favours cores at the
  expected load, and `mqtt.threads` restores the peak.
- **Main poll and group commit** set the command latency, because a command commits twice: in its
  stream and in its session. Halving both took 7 ms off the p99, for about 0.1 cores in the main loops
  and 0.1 in the write-ahead log.
- **G1 with a bounded young generation** has the shortest pauses of the two stop-the-world
  collectors. ZGC has none, but the main loops' system time rose from 0.4 to 1.3 cores and the p99 was
  the worst; the cause was not profiled. The parallel collector would also compact a large session heap
  in one pause.
- The shipped options are only `-XX:MaxNewSize=256m` and four collector threads. `-Xms` would refuse to
  start below a smaller `-Xmx`, and pre-touching moves page faults into the pause that grows the heap.
  The [final figures](2780-measurements-on-one-machine.md) use the shipped options.

## What failed

- Nine variants were first compared on a virtual machine that turned out to have 7% to 53% steal time. Runs
  at 50% steal looked *cheaper* per reading than good ones, because a starved loop batches more. No
  conclusion was drawn from them.
- Wrong guess: that more gateway threads are nearly free when paced. Each wake-up from the timer
  costs about 25 µs here, so four threads at 1 ms spend 0.08 cores per node on sleeping.
- Wrong guess: that the chosen defaults would reach three times the peer. Their 4.75 cores were the
  best of six single runs, and so partly luck. Three runs of the shipped commit took 5.1 to 5.8, a
  ratio of 2.8. That commit also disables the compiler's branch pruning for
  [failover](14-failover.md), and its main loops' user time is 1.1-1.3 cores instead of 0.9. The two
  were not compared side by side.
- The generator's timer made the bare server much cheaper too: 67,000 readings per CPU-second against
  43,000 before. So the distance to the limit grew, to 3.5 times.
- 400,000/s was acknowledged with four and five gateway threads, but with a median of 87 and 145 ms,
  and the generator lagged. The first of these runs had pauses of up to 307 ms. It was not profiled.
- In that first run a node exited, with a clean audit. Its log was not kept. The commit had a crash on
  closing a connection that the peer had reset, fixed in dcf7073; no node exited in the later runs.

## Result

At 50,000/s, side by side and with the same generator, the baseline takes 4.5 cores and the final
defaults 3.7, for 2 ms more on the acknowledgment p99. The larger gain is capacity: the baseline
saturated at 100,000/s, and 150,000/s is now within the gates. [Performance](2780-measurements-on-one-machine.md)
has every run.

What remains is the cost per cycle. The main loops and the write-ahead log take 1.8 cores at 50,000/s
and only 0.3 more at twice the rate. The likely cause is that each cycle makes a small entry for many
of the 48 shards, on three replicas.
