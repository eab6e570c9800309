# A reading waits for one timer

**Problem.** In `fleet` at full size a typical acknowledgment took 52 ms against a limit of 22, on idle loops. On one machine the [relay](2820-write-relay.md) had even made it slower than the release: 43 against 34 ms.

## The deliberate waits

Means on 6f6be70f at full size. "By design" is half of a period, and was not timed.

| Wait | Acknowledgment, ms | Command, ms | Now |
|---|---|---|---|
| The gateway's poll of 16 ms | 8, by design | none | 2.5 or 5 |
| The gateway's send interval | 0.1 | | |
| The relay's forwarding, every 10 ms | 5, by design | | A measured margin |
| The leader's deferred round | 2.9 to 5.0 | | 1.9 to 2.3, with the near leaders' wait for the far ones |
| The relay's hold for the slowest shard | up to 10 | | 1 ms after three quarters of the shards |
| A paced prompt round | | 0.8 per commit | Unchanged |
| The sync barrier | at most 0.2 | the same | Unchanged |
| Polls of cluster and Kafka sockets, when busy | at most 0.5 per hop | the same | Unchanged |
| Bulk flushes | | none at 2,000 commands/s; 9 to 10 in a fifth of `grid` | Unchanged |

A commit took 12 to 15 ms, where plain TCP needed 11.1 and a sync 1.3, so it has nothing to remove. Followers answer, and leaders notify, in the same cycle. **A command's timers are about 2 ms of its 43**, and were left alone.
Three timers with unrelated phases were the waste: the second and the third merge nothing that the first could not.

## Designs at full size

2,000,000 devices on 126 gateways, nine storage machines in three sites, `scripts/scale steady --sites 3`. **One run each**, on the same machines, for 25 s (the first row 40 s). No reading or command was lost.

| Design | Acknowledgment p50, p99 | Command p50 | Cores | Packets/s per storage machine |
|---|---|---|---|---|
| Before | 52.2, 91.6 | 42.8 | 18.5 | 16,000 to 24,000 |
| Short timers, by settings: polls of 6 ms, rounds of 2.5, a hold of 2. The harness ended four consumers early. | 41.0, 76.8 | 48.6 | 24.8 | 36,000 to 52,000 |
| Aligned, period 10 ms (af367476). Two storage machines were slow, and committed in 18 ms. | 46.1, 93.2 | 45.3 | 19.8 | 16,000 to 24,000 |
| **Aligned, period 5 ms** (63917ec3) | 40.4, 64.5 | 44.0 | 23.3 | 20,000 to 34,000 |

Short timers lose part of their gain, because their packets lengthen every commit by 2 ms. Alignment costs no packets. Halving its period costs 3.5 cores, which `tuning.relay.min_period: 10ms` gives back.
The default takes the latency, which this round ranks first. With these machines' real round trips, a publish to another site needs about 31 ms without any timer, so **0.7 of the release's 49 ms is missed**.

In a fifth of `grid`, round trips exceed 40 ms, so the period is 10 ms. Packets stayed at 34,000 to 41,000 a second, and a command's longest wait in the surviving sites at 1.4 s (1.5 before).
On the median machine, an acknowledgment took 53 ms against 58, but a command 69 against 63, on 34.5 cores against 31.6. That is one run each, and the command's loss is unexplained.

## On one machine

Four shared cores of a busy machine, data in memory, in turn. Median acknowledgment in ms, in each round:

```sh
scripts/benchmark fleet --devices 30000 --nodes 6 --sites 3 --gateways 3 --devices-on-gateways --groups 1 --command-rate 200 --warmup 25 --duration 12
```

| Build | p50 | Frames between nodes/s |
|---|---|---|
| The release, e9580596 | 33.8, 37.1, 35.1 | 25,168; 24,615; 25,205 |
| Before | 43.5, 49.2, 43.5 | 25,214; 24,971; 25,208 |
| Aligned, period 10 ms (the first with 6% steal) | 51.2, 35.6, 34.0 | 21,906; 26,481; 26,463 |
| **Aligned, period 5 ms** | 29.3, 33.0, 30.3 | 30,937; 29,456; 30,469 |

The gateways' CPU was within the noise of these runs. In single earlier runs with a period of 10 ms, a hold of 2 ms gave 31.6 against 33.3, and none 31.0. It was not kept, because each further reply is a packet and a wake-up.
`dense` uses no relay. On a quiet machine, in alternating runs of 8 s after 18, it took 62.8, 57.2 and 48.0 us per reading, against 59.9, 61.7 and 52.3 before.

## Choices

- **Phases are measured.** A `PhaseProbe` follows some frames, and its reply says how long they waited. The sender keeps a decaying histogram of deadlines modulo the period, and takes the phase with the least mean wait.
  That needs no quantile, and a slow node does not move it. It needs no common clock either.
- **Sites start their rounds together.** The round time used to lag by the one-way delay, so no single phase suited two remote sites. A reply now advances it by half of the least round trip, less 0.75 ms.
  Without that allowance, a probe that is slower than its reply would let two nodes advance each other for ever.
- **The gateway selects the period**, as the shortest of 5, 10 and 20 ms that is at least an eighth of its mean round trip. Its request's `maxDelayNanos` carries that to the relay and the leader.
  The loops' utilisation was rejected as the signal: packets saturate the network long before a loop is busy. One gateway with short round trips keeps its relay and all leaders at 5 ms.

**Not built.** A second round for late batches gained about 1 ms of the median in a Monte Carlo model with similar jitter, for more entries. A follower in the gateway's site could acknowledge 10 ms earlier than a remote leader, but that changes who may confirm a commit.

**A mistake.** The first version rounded a poll interval down to a multiple of the period, so a period of 5 ms polled every 15.

**Tests.** `WriteRelayTest.shouldHardlyWaitInRelayOrLeaderIfDevicesPublishRarely` measures 25.7 ms of simulated time, and 38.4 without the probes. `PhaseEstimatorTest`, `ForwardScheduleTest`, `SendScheduleTest` and `PollPacerTest` cover the parts.
The simulator has no polls on a timer, so only benchmarks run the poll and the send together.
