# 47: Floods yield to other clients

## The problem

After [entry 44](44-integration-audit.md), `byte-flood`, `new-sessions` and `retained-topics` at scale 10 still raised other
devices' command p99 above 200 ms, and a node with only `-Xmx2g` stalled under large messages.

Every run below had three nodes and the generator on one of six 8-vCPU virtual machines, the command of
[the manual](2785-measurements-of-disruptive-clients.md), and a clean audit. "Before" is 21fcfec. "After" is the three
commits that end with c4860a2, applied to 73e1870. The workload alone keeps such a machine 60% busy.

The simulator and the fault tests missed all of this, because the causes are CPU contention, page faults and compilation. The simulator
still does not reach the new pacing: 100 seeds counted no delay. Only `FloodPacingTest` and the benchmark cover it.

## Three causes

**The heap grew.** Any heap option switched pre-touching off, and the first touch took 0.75 to 1.6 s per GiB, against 0.09 s for memory that
the machine had just used. With 2 GiB, G1's regions have 1 MiB, so every copy of a large message is a humongous object outside the bounded young
generation. One node allocated 1.9 GiB while the cluster took 1 GiB, and an untouched heap grew to 1.4 GiB around 200 MiB of live data.

**A flood took all spare capacity.** A window per connection bounds a flood's queue and not its rate. The machine was 1% to 8% idle with 12 to 33
runnable threads, and a command passes that queue at each of its hops. [Entry 41](41-client-limits.md) had blamed the write-ahead log, but I/O wait was at most 4%.

**The compiler competed with the loops.** `retained-topics` caused 58 deoptimizations on one node in its first second, throughout the publish path. The
nodes' six C2 threads then took 2.5 cores and the three main loops 0.9. The generator's own compilers took another 1.4.

## What each change gains

The figures are command p99s in ms, over 25 s unless stated. Each is one run, on various machines.

| Changes, cumulative | `byte-flood` | `retained-topics` | `new-sessions` |
|---|---|---|---|
| None | 901, 717 | 334, 253 | |
| The whole heap is pre-touched | 240, 197 | 262, 214 | 322 over 100 s, in entry 44's runs |
| Pacing to a mean latency of 20 ms | 113 | 274 | 82 over 480 s |
| Regions of 8 MiB | 103 | | |
| Pacing to 12 ms, with a slower baseline (without the regions) | | 227, 268, 161 | |
| Not kept: no branch pruning (15 s) | | 293, 309, 174, 152 | |
| All compiler threads at nice 10 (15 s) | | 163, 106, 174, 150 | |
| **After:** only C2 at nice 10 | 87 | 169, 106, 143 (two machines) | 61 over 660 s |

Both `new-sessions` runs made all 3.2 million attempts before their end, so they include some time without a flood. The worst second of the first had 228 ms.
Larger regions lowered the peak heap use from 1,150 to 350 MiB. That matters to a node without any heap option, where `byte-flood` now gives 97 ms.

| Alternating on one machine | Before | After |
|---|---|---|
| `byte-flood`, scale 10 | 635, 819, 750 | 79, 70, 66 |
| `retained-topics`, scale 10 | 320, 305, 336 | 164, **230**, 149 |
| Longest stall after `--fault kill`, with 6% to 9% steal time | 525, 333, 569 | 540, 443, 366 |
| Cores at 20,000 readings/s, over 12 s | 3.68, 3.61, 3.82 | 3.70, 3.58 |

## The design of the pacing

The signal is the commit latency of small publishes, which the gateway already samples, so a reading gets no new clock read or allocation.
Like TCP's slow start, a flood begins at a low rate, because the first half second decides a p99. A baseline follows the latency while pacing is unused or at its
limit, so a cluster that is slow for another reason stops pacing within two minutes. A flood that overloads the cluster at the lowest rate raises that baseline too.

These options were rejected by reasoning:

| Option | Why not |
|---|---|
| Lower fixed rates | They slow a lone bulk loader, and are still too high for a small machine. |
| One byte rate per gateway, with a queue | A meter with 2 KiB readings would wait behind the flood. Under a rate per connection it never waits. |
| Priority for commands in the log and the transport | The queue was the kernel's run queue. |
| Delay only the CONNACK of a new session | A client that does not wait for it avoids the delay, and a takeover meanwhile would drop pipelined publishes. |
| `-XX:ThreadPriorityPolicy=1`, as in the experiment | It also lowers C1, which ends the interpretation of a deoptimized method. |

A CONNECT waits at most 200 ms, so a storm of clean sessions is delayed by no more than that. The other side is that N clients can still
create 5 N sessions per second. A node's resident memory with `-Xmx2g` rose from 0.7 to 2.5 GiB. Without huge pages the heap is not touched whole,
since a killed process would then close its sockets [230 ms per GiB later](14-failover.md).

On the old code `FloodPacingTest` appended all 8 MiB at once where it expects at most 4, and admitted the CONNECT after a flood without delay.
`CompilerThreadsTest` uses a new class. The launcher's options were checked with `-XX:+PrintFlagsFinal` and have no test. The peak rate and the reconnect storm were not measured again.

## What still misses

- **`compressed-batches` at scale 1 gave 24 s in one run**, with a maximum of 69 s. A repetition gave 100 ms, and the old code 109 ms. We suspected that the random key had
  passed the `KeyFilter` as a false positive. With a persistent subscription to `devices/KEY/commands/other` for the client's key, only 20 batches gave 15 s. So routing
  reads every record, at about 75,000 per second, while the producer may write 200,000, and the shard's other commands wait behind them. By the code, each reply also walks the
  batch from its start. A fix needs back pressure from routing to the producer, or a filter that the source can apply exactly.
- **`new-streams` at scale 10** gave 420 ms, and 232 ms before on the same machine. Pairs on four machines gave 647, 297, 211 and 295 ms before, and 238, 260, 393 and 170 ms after. It was not profiled.
- **`retained-topics` at scale 10** is near the limit. Its first seconds decide the result, while the nodes and the generator all compile.
- **`byte-flood` at scale 100** gave 1,090 ms without an election. Each connection's first MiB is not paced, and the lowest rates add up to 50 MiB/s.
- **`large-record` at scale 10 without any heap option** gave 508 ms over 60 s, without an election. Its 15 MB arrays are still humongous, so that heap probably still grows.
  The client had not finished 90 s after the run, which the delivery rate of 60 MiB/s per node would explain; the table's runs last 110 s.
- Kafka producers' bytes are not paced by latency, nor is a gateway thread that has no ordinary QoS 1 or 2 publisher.
