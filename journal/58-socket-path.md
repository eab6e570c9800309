# 58: The kernel's socket path

## Problem

The gateways' system time was the largest term of a reading: 22 of 58 µs, against 14.6 for the bare server of
[entry 13](13-peers-and-roofline.md). Sending was 36% of all samples. Nobody knew how much of that difference was the broker's fault,
and [entry 17](17-steady-state-cpu.md) had tried io_uring only through Netty's channels.

All times are µs of CPU per reading of `dense`, which is 1.2 exchanges, on virtual AMD EPYC machines with Linux 7.3. Devices were on loopback.
Nothing here was measured over a physical network.

## The limit for a durable broker

The old bare server replied while the socket was still in the cache. The new one can hold each reply, and has an option for each
technique. `peers/compare-bare` runs three variants at once under one generator, with 12,000 devices each. The reference is edge-triggered epoll
with one system call per read and send, a poll every 4 ms and a hold of 10 ms. It took **16.3 to 19.3 µs** on 8 vCPUs at 75,000/s and
**15.0 to 19.8 µs** on 32 vCPUs at 100,000/s, of which about 3.2 are polling and reading. Three identical servers differed by up to 0.6 on 8 vCPUs,
and the larger machine is noisier. Each figure below is one run's difference from the reference beside it.

| Variant | 8 vCPUs | 32 vCPUs |
|---|---|---|
| No hold | -1.7 | -1.4, -0.1, -0.7 |
| A hold of 4 ms | | +0.7, -0.6, -1.1 |
| A poll every 1 ms | +0.4 | -0.2, +1.1, +0.2 |
| A poll every 2 ms | | +1.7, -0.7, -0.5 |
| A poll every 8 ms | -0.3 | |
| Level-triggered epoll | +1.0; with `--generator epoll` +1.1, +0.4, +1.5 | +1.1, +0.7, +0.2 |
| io_uring: batched sends | -1.1, -0.4, -0.3, -1.6 | -1.3, -1.4, -1.0 |
| The same without `DEFER_TASKRUN` | -0.7, -0.6, 0.0 | -0.9, -1.8, -0.1 |
| Batched sends, and batched receives after epoll | -0.8 | -0.1, -1.3, -1.3 |
| Batched sends, multishot receives, provided buffers | -0.4 | -1.0, -1.0, -2.3 |
| The same with registered files | -0.6, -0.6, -0.5, -1.0 | -2.0, -0.2, -3.3 |
| Multishot without `DEFER_TASKRUN`, so each packet wakes the thread | +3.9 | |
| Reno instead of BBR | -0.1, -0.1, -0.4, +0.6 | +0.6, +0.3, -0.1 |
| CUBIC | -0.3 | |
| `TCP_QUICKACK` after each send | 0.0, and 10% more segments | |
| A fixed `SO_RCVBUF` | -0.3 | |
| A dual-stack listener | -0.2 | |
| Sends in reverse order | +0.1 | |
| Sends in order of descriptors | -0.3 | +0.5, +0.5, +0.1 |
| One `poll` of a batch's sockets first, to overlap their cache misses | +0.5, +1.0, +0.6 | -0.4, +0.9, -0.1 |
| No second thread, so no reference counts on files | +0.2 | |
| Pinned to one CPU | -0.2 | +2.1, -1.3, -1.2 |

Twelve servers instead of three took about 19.5, 17.4 and 18.7, and the references of the preceding minute averaged 17.4, 18.6 and 15.9.
The kernel refused `SO_RESERVE_MEM` with `EOPNOTSUPP`.

**Segments.** In the steady state the server sent 1,100 pure ACKs per 245,000 data segments, because its reply comes within the delayed-ACK
timeout. The devices sent 0.94 per reply. An exchange is therefore three segments, and the broker can remove none.

**Profile.** `send` is 80% of the reference. The soft interrupt inside it is 48%: the device's TCP input, its ACK, and that ACK's input.
No function has more than 7%, and most of the leading ones are the first to touch a socket, its file or its hash chain, which points to cache misses.
So the limit is about 17 µs, not 14.6, and no socket option moves it.

## Designs in Java

Separate runs differ by more than these effects. So a temporary build switched designs within one run, while a script read the threads'
`schedstat`. The runs used 8 vCPUs, 40,000 or 50,000 readings/s, one group and no commands unless stated. ± is one standard error.

| Design | Slices | Loop threads | `ksoftirqd` | Decision |
|---|---|---|---|---|
| Edge-triggered connections | 8 of 3 s | -1.4, within the noise of about ±1 | 0 | Default, on the evidence in C |
| Batched sends, usually 32 | 105 of 0.2 s | -0.10 ± 0.14 | +0.27 | Switch, off |
| The same with `--generator epoll` | 75 of 0.2 s | -0.44 ± 0.15 | +0.44 | |
| Batches of 8, in the two generator modes | the same | +0.10, +0.04 | +0.07, +0.13 | |
| Batches of up to 256, in the two modes | the same | -0.26, -0.78 | +0.44, +0.73 | |
| Multishot receives, beyond batched sends (d23fb76) | 8 of 3 s | +4 | +0.1 | Reverted |
| Gateway threads pinned while they sleep (fcd8c07), full workload | 120 of 0.2 s | +0.13 ± 0.16 | 0 | Reverted |
| One fixed CPU per node's gateway threads, set from outside | 105 of 0.2 s | -1.0 ± 0.15 | -0.06 | Not a default |
| Half the poll interval | 105 of 0.2 s | +1.0, and +1.3 in the other loops | 0 | |

The rows with slices of 3 s count all loops' threads, and the others those of the gateways.

### Edge triggering

A level-triggered socket stays on epoll's ready list, and the next poll checks it again. With edges, a short read has to stand for "drained", or
every reading would need a second `recv`. That is wrong in three cases: a FIN or reset behind the data, an urgent mark, and the limit of eight reads per
event. Each of them registers the socket again. Reading on to the FIN at once would also have worked, but would close the socket before the reply to its last request is sent.

### Batched sends

`SendBatch` submits only `MSG_DONTWAIT` sends, which end inside `io_uring_enter`. So the ring belongs to no thread and holds no socket. A failed
send is repeated with a plain system call, which also covers a seccomp filter that refuses the ring later.

**Wrong guess:** that the 1 µs which the C server saves is a gain, and for half an hour this was the default. The clue was that the batching server's
elapsed time exceeded its CPU time. In Java, whatever the gateways saved appeared in `ksoftirqd`, at every batch size. The likely cause is that this kernel does not
preempt a system call: once another task waits for the CPU, the rest of a batch leaves soft interrupts to that thread. Broker CPU would have looked better on
a machine that was no less busy. `ksoftirqd` was not recorded for the C table, so its io_uring rows overstate their gain by an unknown part.
`tuning.transport.io_uring_enabled` remains for processors on which entering the kernel costs more.

A first series with four designs in fixed slices of 0.5 s was discarded, because its period was a multiple of the workload's one-second timers.

### Multishot receives

`DEFER_TASKRUN` binds a ring to a thread, and loops move. The design returned each connection to epoll when its receive ended, which a move, a
pause, a FIN or a lack of buffers caused, and armed it again after its next read. `pollInputState` also searched the undelivered completions.
It passed the socket tests and the audit. Its 4 µs are pessimistic: the slices include moves, each of which arms every socket again, and it delivered a poll's input without slicing.
But in C it gains little beyond batched sends, and it slows [failover](14-failover.md), which depends on a killed process closing its highest descriptors first:

| A killed bare server with 12,000 connections | Until its newest socket closes, ms |
|---|---|
| epoll | 6, 3, 5 |
| Batched sends | 5, 3, 6 |
| Multishot receives | 76, 135, 137 |
| Multishot receives and registered files | 283, 309, 338 |

That socket was itself in the ring. A cluster socket outside the ring was not timed.

### Affinity

A fixed CPU gained 1 µs, but a node cannot know which CPUs other processes have chosen, and threads inherit the restriction. Pinning a thread only while
it sleeps has neither problem. It saved the gateways nothing, and they waited 46% longer for a CPU. Applied to all loops, it saved the other loops
1.4 ± 0.2 of 32 µs on a nearly saturated machine. That part deserves a measurement of latency on a larger machine, which it did not get.

### Copies

Copying into the staging and receive buffers, large frames included, was about 1% of a node's samples. Sending large buffers directly would move their cache misses into the
kernel's copy, so it was not built.

### TLS

TLS adds about 6 µs to a gateway's 22. BoringSSL's four most frequent addresses are the first loads from a connection's `BIO` and its two cipher contexts, not
the cipher. The [prefetch of ready connections](56-reading-path.md) now includes the first native objects, which gains **0.29 ± 0.10 µs** (240 slices of 0.2 s).
Reaching the cipher contexts would mean following pointers in the library's private layouts, and was not built. Wrong guess: that the allocation of a record buffer
under `arena_max=1` matters. It is 0.5% of the samples.

## Result

A gateway's system time is now 18 to 21 µs at 40,000 to 50,000/s on the machine where the bare server takes 16 to 19 in all at 75,000/s. What is left above the limit is its wake-ups.
The limit itself falls only with fewer exchanges, or on a network where the device's TCP input runs elsewhere.

## Tests

`ManySocketsTest` runs with io_uring off, on, and refused by a seccomp filter at either of its two calls. The simulator has no kernel, so it cannot see these paths. Three injected faults made the tests fail:

| Fault | Failing tests |
|---|---|
| No second registration | `shouldReportAFinThatArrivesWithTheLastBytes`, `shouldDeliverTheBytesBehindUrgentData`, `shouldKeepReadingInputThatExceedsTheLimitOfOneCycle` |
| A short batched send counts as complete | `shouldKeepTheUnsentBytesOfFullSockets` |
| A connection that is queued twice enters a batch twice | `shouldSendEachByteOnceWhenExpeditedOutputPassesTheBacklog` |

## Queues between loops

A review of the messenger of [entry 51](51-virtual-loops.md) found two faults where queues in the heap had replaced sockets. Both need tens of megabytes behind a stalled loop, which the simulator's workloads do not produce.

- **The limit of 4 MiB applied per sending node**, so a slow loop's memory grew with the cluster. `shouldLimitWhatAllNodesTogetherQueueForAStalledLoop` saw all 60 MiB of 20 nodes queued.
  Above an eighth of `max_queued_bytes` in all, the limit per node is now 64 KiB. It is not 0, so that a node which sends little is still read, heartbeats included.
- **An overflow was reported only to the sender, and for all of its peers.** A session shard would then treat every gateway as disconnected, and no gateway would know. In
  `shouldReportALocalOverflowToBothEndsAndNoOtherLoss` and `shouldReportAnOverflowBeforeTheMainLoopToOtherNodes` the receiver got no event. A local queue now tells exactly its two ends, and the others close the affected connections.

The first fix adds a sum over the nodes for each frame behind a backlog of 64 KiB; its cost was not measured.
