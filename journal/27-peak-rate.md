# 27: The peak rate, and the compiler during a failover

## Problem

`dense` met its gates at 150,000 readings/s against a target of 400,000. Five gateway threads acknowledged more, with a
tail of seconds that had never been profiled. CPU was 7% short of three times the peer, and a leader's crash stalled
devices for up to 264 ms. Unless stated, a figure is one run on an idle 32-vCPU machine. Two such runs differ by about
5%, and by more if the host steals time, so the small gains below are indications. [Performance](2780-measurements-on-one-machine.md)
has the repeated runs.

## The tail had four causes

Our suspects were the main loop, the write-ahead log and the buffer limits. With a backlog, the unchanged cluster
acknowledged 500,000 to 640,000 readings/s, so none of them was the limit.

**G1 grew the heap to 16 GB.** Per-thread times showed the collector's threads and the VM thread at 4 cores of *system*
time. The log explained it (a shared machine, 250,000/s): the first marking cycle shrinks the heap to 112 MB. A slow pause
then makes G1 expand it, the expansion touches new memory, which is very slow in this virtual machine, and that pause
causes the next expansion. The heap went to 1, 2.3, 4.6 and 13 GB, in pauses of 0.2, 0.3, 0.6 and 1.7 s, with under
400 MB live. `bin/heap.options` forbids shrinking and expands by single regions. At 400,000/s the median acknowledgment
went from 90 to 32 ms and resident memory from 4.9 to 3.0 GiB; that run also had the next two changes and branch
pruning. A pause of about 90 ms in system time remained in one run, so the launcher also touches the first 512 MiB. The
longest pause in the next measurement was 29 ms. A node with a large live set needs its own `-Xms`
([28](28-fleet-scale-layout.md)).

**The backlog of the first seconds never drained.** Uncompiled code acknowledges 10,000 to 60,000 readings/s. The busiest
device of `dense` sends 1/378 of all readings with 16 in flight, so it has almost no spare rate with which to catch up,
and its latency stays at many seconds. `--ramp` raises the rate during the warm-up. It corrects the measurement, applies
to the peers too, and is no gain of the product.

**The generator.** Its 22 loops woke up 55,000 times a second. Near its limit it now polls every 1 ms instead of 0.4 ms,
and the consumers' heap is touched first. Its device loops take 11.6 cores at 400,000/s, 8 of them in the kernel. Its lag
was 128 ms at p99 before and 42 ms after, but 60 to 111 ms in the final runs.

**The machine.** What remains at 400,000/s is 27 busy vCPUs of 32, of which 15 are in the gateways' and the generator's
system calls. Those threads together wait for a CPU half as long as they run. The median is then 28 to 85 ms, and the
busiest devices need 15.

## Gateway threads

| Threads per node | Cores at 100,000/s | Highest rate within the gates |
|---|---|---|
| 2 | 5.16; with the final compiler options 4.89 | 150,000/s, before the changes above |
| **4** | 5.47; 5.25 | 300,000/s |
| 5 | 6.43 against 5.97 for two, side by side on one machine | |

Each thread's cycle costs a wake-up and a frame to each storage node, so four threads cost 6 to 7% at 100,000/s. That is
most of the distance to three times the peer. We chose the doubled peak. Threads that start only under load would give
both, and were not built:

- A connection's session belongs to its gateway instance, so it cannot move to a thread that starts later.
- Several instances on one thread would save the wake-ups but not the frames, which we estimate at three quarters of the cost.
- Helper threads for `send` leave about 77% of a core on each of two loops at 400,000/s, by the profile, and add a join
  to every cycle.

## Fewer entries

At 100,000/s each entry held under three readings, and was handled by three replicas and five fetches. A stream shard that
was flushed within the last 3 ms now waits for a common flush, whose interval is 0.4 ms per waiting shard and at most 3 ms.
Quiet shards, such as those of commands, and session shards do not wait.

| `max_flush_deferral` | Entries/s per node | Cores | Main loops' user time | Acknowledgment p50, p99, ms | Command p99, ms |
|---|---|---|---|---|---|
| 0 | 12,300 | 5.32 | 1.23 | 6.8, 11.8 | 18.3 |
| **3 ms** | 6,500 | 5.16 | 1.08 | 7.9, 13.8 | 18.4 |

Wrong guess: that half the entries would save a third of the main loop. It saved a tenth. The loop's profile is flat, and
its largest items are first accesses to hash tables and buffers, which suggests cold caches after each sleep. `stream`
went from 2.27 to 2.13 cores, in runs on different machines.

## The compiler

[Entry 14](14-failover.md) disabled branch pruning, because a failover deoptimized 100 methods. That costs about 0.3
cores of user time at 100,000/s: 2.39 against 2.14, the latter with more compilation left. We looked for a cheaper remedy.

| Options | `kill leader`, ms |
|---|---|
| No pruning | 175, 196 |
| Pruning | 232, 244 |
| Pruning, inlining 4 levels deep, earlier C1 compilation | 322 |
| **Pruning, three compiler threads that always exist** | 160, 169; in the final runs 160, 151, 156 |
| No pruning, three compiler threads | 145; in the final runs 158, 144, 165 |

So the delay came from the burst of recompilation and not from the interpreter. A likely mechanism is that new compiler
threads contend with the main loop for the one `malloc` arena and for page faults; we did not confirm it. The price is a
longer warm-up. One run with 30 s of warm-up and 4% steal time took 242 ms, and we do not know which of the two mattered.

Tried without a gain: `-XX:-C1ProfileBranches` (5.89 cores against 5.79 side by side, and a longer failover), and lower
thresholds for C2 (5.38 against 5.47).

## Two misses were the generator's

- **A follower's crash** stalled devices for 100 to 126 ms, and the Kafka producer for 32 to 47. The generator's lag
  reached 94 ms while its two loops closed 3,000 sockets. With four workers the stall is 74 to 88 ms.
- **A broadcast to 30,000** took 426 ms. The generator sized its loops by the rate of readings, which is 0 there, so one
  thread received 15,000 messages. With eight per worker it takes 129 to 152 ms.

An MQTT subscriber of 100,000 readings/s likewise meets its gate once a ramp spares it the initial backlog.

## Replaced figures

Runs at commit 1bf9537 replaced these in [Performance](2780-measurements-on-one-machine.md). The rows at 100,000/s are from 186d27b,
and those at 50,000/s from c2508a3. They gave 2.7 (2.7) times the peer, and 1.17 (1.12) times the baseline.

| Readings/s | System | Per CPU-second | Cores | Acknowledgment p99, ms | Command p99, ms | Steal, % | Within the gates |
|---|---|---|---|---|---|---|---|
| 100,000 | Onelog | 19,209; 19,931; 21,094 | 5.2, 5.0, 4.7 | 12.2, 12.4, 11.5 | 16.3, 17.8, 16.1 | 0.1, 0.0, 0.0 | 3 |
| | HiveMQ with Kafka | 7,205; 7,322; 7,450 | 13.9, 13.7, 13.4 | 66, 49, 54 | 134, 91, 99 | 5.3, 0.9, 0.7 | 1 |
| 50,000 | Onelog | 13,355; 12,544; 13,396 | 3.7, 4.0, 3.7 | 11.4, 11.8, 11.0 | 16.2, 17.2, 15.7 | 0.0 | 3 |
| | at the baseline, commit 6708dc7 | 11,460; 11,177; 11,261 | 4.4, 4.5, 4.4 | 7.2, 7.4, 10.2 | 13.3, 14.5, 19.5 | 0.0 | 3 |

## Not done

- The write-ahead log syncs 1,100 times a second per node, for 0.4 cores in all. On this file system each sync also writes
  the inode. Pacing the syncs would delay commands twice, and they have 2 ms to spare.
- Edge-triggered polling and a hand-written `AckFrame` would each save about 1%, by the profile.
- 3,000 busy shards still limit a node to about 300 MB/s ([19](19-other-paths.md)).
- Devices on an isolated node still wait for the 30 s hold timeout ([12](12-fault-audit.md)).
- Running several clusters side by side to cancel noise failed: their CPU time rose by about a tenth, and three `stream`
  clusters exceeded the disk.
