# 49: Measuring the data path

## The problem

The release spends about 50 µs per reading, and [tuning intervals](17-steady-state-cpu.md) no longer lowers that. The benchmark
reported one CPU figure for all threads and only end-to-end latencies, so it could not say why a change gained or lost.
It also had one generator mode, and a comparison ran each checkout under that checkout's own generator. This entry changes no
behavior of the broker.

## Timing stages

| Option | Verdict (reasoned, not built, except the last) |
|---|---|
| A trace id or timestamp in the frames | It follows one reading exactly, but changes every format, and needs clocks that agree to well below a millisecond. |
| A timestamp beside each queued item | It costs a clock read per reading, and memory in every queue. |
| One timed item at a time, as for the commit latency | The next sample starts when the last one ends, so it favors the first item of a batch, which waits longest. |
| **Every n-th event, remembered by queue and position** | Chosen. Each queue already has positions: sequences, log indexes or tokens. |

`StageSampler` has two calls, `startStage(queue, position)` and `finishStage(queue, lastPosition)`. Samplers on any number of loops
share one histogram per stage. In a loop of 50 million events, a start and a finish together cost 5 to 12 ns of CPU time over five rounds and
allocated nothing. A selected event costs about 175 ns more, for two clock reads and the histogram. A reading passes four samplers
on its gateway, so the estimate is below 0.1 µs per reading. It was not measured end to end, because the noise was far larger.

The method has these limits:

- The stages of one reading are not joined, so only their means add up.
- At most 64 samples are open, so a stall of more than about 0.3 s is underrepresented. The clients' histograms have it in full.
- The leader's stages count batches, and `socket_write` mixes devices with other nodes.
- `delivery_poll` is too long if the key filter drops a commit's records, because no reply is then due.
- Time in an unread socket belongs to no stage.

A hook can vanish without any failure. While the hooks were merged with another change, the one for produced batches was lost, and
only a missing row showed it. `BenchmarkIT` now requires every `Stage` in the report of a real cluster. Without that hook it failed with
`could not find ["produce_append", "produce_commit"]`.

## Counters and threads

Micrometer's counters are atomic, and it silently ignores a second function counter with the same name and tags. A component that moves to several
loops would then report one loop's share. `LoopCounter` is a plain field, and numbers its registrations instead.

CPU time and context switches come from `/proc/PID/task`, so they also exist for 678c74c and for peers. The release exports no cycles and
no totals of frames or entries. Of the rates, only publish frames, replication frames, stream entries and syncs can be compared with it.

## Orchestration

`scripts/benchmark`, `scripts/compare` and their four shell and jq files had 832 lines, and are now two scripts of three lines.
The old and the new summary of `journal/charts/performance-rows.txt` agree in rates, cores, the three latencies and the gates.
`scripts/peer` and `scripts/scale` are still shell.

A node chooses its thread counts when it starts, so confining a running node would measure the wrong configuration. Restarting it would
move leaderships, and an option of `onelog local` would not exist in the release. The benchmark therefore gives `onelog local` a launcher
that starts each node under `taskset`.

The first run of the release with a dead node timed out while it waited for `/health/writable`, a path that 0.1.0 lacks.
The benchmark now waits for the leaders in `/v1/cluster`, and its readiness probe falls back to `/health/ready`.

## First figures

These runs only exercised the tools: `dense` with 4,000 devices at 20,000/s, 30 s of warm-up and 10 s of measurement, three alternating
runs, on 32 vCPUs with a load average of 27 to 84 from builds and tests. Every audit was clean.

| Brokers | µs per reading | Wake-ups per reading | Syncs/s | Acknowledgment p99, ms |
|---|---|---|---|---|
| 678c74c | 173, 160, 140 | 1.18, 0.84, 0.67 | 4,029, 2,167, 1,785 | 12, 171, 132 |
| 8e29184 | 176, 146, 185 | 0.93, 0.62, 1.12 | 2,832, 1,418, 3,720 | 50, 418, 47 |
| 8e29184, group commit every 8 ms | 165, 132, 175 | 0.76, 0.49, 0.76 | 1,028, 706, 1,078 | 108, 109, 22 |
| 8e29184, `--generator epoll` | 169, 131, 175 | 0.78, 0.48, 1.24 | 2,044, 1,008, 4,349 | 145, 257, 11 |

They do not rank the builds or the modes, but they show three things.

- **A busy machine can make the broker look cheaper.** In each row, the cheapest run had the highest generator lag and the fewest wake-ups and
  syncs, presumably because loops that wait for a CPU form larger batches. A CPU figure needs its p99 and its generator lag beside it.
- **At this rate, little is batched.** In the first run of 8e29184, 20,000 readings and 2,000 commands per second caused 25,800 frames between nodes,
  17,100 entries and 9,600 cycles. The main loops took 73 µs per reading, the gateways 66, the write-ahead log 18 and the compilers still 13.
- **A third of the round trip is between the loops.** In that run its mean was 6.85 ms, of which the append took 1.19 and the commit 3.55.
