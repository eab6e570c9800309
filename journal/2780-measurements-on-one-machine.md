# Measurements on one machine, beside the peers

A record of earlier builds. [Performance](../docs/reference/performance.md) has the latest figures.

Three nodes on one machine, beside other systems under the same generator and audit. Other pages cover
[failover](2781-measurements-of-failover.md), [other paths](2784-measurements-of-other-paths.md) and [the full fleet](2782-measurements-at-scale.md).
[Benchmarking](../docs/reference/benchmarking.md) defines the workloads, the gates and the peers.

No figure on these pages is from 0.2.0. Commits 39da1ac and e67a655 shortly precede release dc5d4cc.
[The journal](86-cost-of-the-fixes.md) compares that release with three later development builds. [Another entry](2541-gateway-loops-by-shard.md) has `dense` on 0fe67a09 beside 0a980aa, and on one and four cores per node.

## Commit 39da1ac against 0.1.0

```sh
scripts/compare 'new=onelog dense 100000' 'old=../onelog-0.1.0 dense 100000' -- --ramp 15 --warmup 60 --duration 60
```

Commit 39da1ac and release 0.1.0 alternated under the polling generator, with devices on loopback, on an otherwise idle 32-vCPU
machine. Steal time was at most 0.1%, and every run had a clean audit and met the gates. Cells list the three runs in order.

| `dense` at 100,000/s | Commit 39da1ac | 0.1.0 |
|---|---|---|
| CPU per reading, µs | 44.0, 43.0, 44.6 | 46.6, 49.5, 47.3 |
| of which the gateways | 24.4, 24.0, 24.4 | 27.3, 28.8, 27.7 |
| of which the other loops | 14.4, 13.9, 14.9 | 13.2, 14.0, 13.2 |
| Acknowledgment p99, ms | 21.9, 22.0, 21.4 | 10.9, 11.6, 11.3 |
| Command p99, ms | 14.5, 15.2, 14.7 | 14.3, 16.5, 15.6 |
| Publish-to-consumer p99, ms | 85, 85, 84 | 28, 28, 28 |

The ratio of the medians is 1.08 times the readings per CPU-second, and 1.06 in the worst pair. That **misses** the target of 1.8, and readings
wait longer for it. The target for acknowledgments, 25 ms, is met. One run misses the 15 ms for commands. The kernel's socket path alone takes
[about 17 µs](58-socket-path.md).

| `stream` at 200,000/s, 10 s after 30 s of warm-up | Commit e67a655 | 0.1.0 |
|---|---|---|
| Cores | 1.59, 1.66, 1.59 | 2.09, 1.98, 2.00 |
| Acknowledgment p99, ms | 15.7, 15.5, 16.0 | 12.0, 12.5, 13.1 |

That **misses** the target of a third of Kafka's cores, about 1.2.

## Release 0.1.0

The rest of this page was measured on [development commits](#conditions) of release 0.1.0, against that release's targets.

| | Target | Measured: median (worst) of three runs | |
|---|---|---|---|
| T1 | 3 times the readings per CPU-second of HiveMQ with Kafka | 2.8 (2.6) times | **missed** |
| | CPU within 1.7 times that of a bare socket server | 3.2 (3.4) times | **missed** |
| T2 | 400,000 readings/s from devices within the gates | 300,000/s; 400,000/s is sustained outside the gates | **missed** |
| T3 | At 100,000/s, acknowledgment p99 <= 15 ms and command p99 <= 20 ms | 12.2 (12.5) ms and 17.4 (17.4) ms | met |
| T4 | `stream` at 200,000/s with p99 <= 20 ms | 13.9 (14.0) ms; Kafka with fsync 159 (201) ms | met |
| | on half the cores of Kafka with fsync | 0.52 (0.54) of them | **missed** |
| | with twice its peak, or the disk's limit | 760,000 (732,000)/s, the disk's limit and 1.2 times Kafka's, but outside the gates | **not shown** |
| | TLS and authentication within 1.3 times the CPU | 1.21 (1.29) times | met |

## Conditions

An otherwise idle 32-vCPU AMD EPYC virtual machine runs the generator and all nodes, over loopback and on one virtual
disk. Onelog has its shipped defaults. Systems alternate, and each run starts a new cluster. Every run has a clean audit.
[performance-rows.txt](charts/performance-rows.txt) lists the runs; none was dropped.

- The comparison with HiveMQ, T3 and the figures at 50,000 readings/s are from commit 1bf9537. The other figures at
  100,000 to 300,000/s are from 186d27b, those at 400,000/s from c2508a3, and
  T4 from 6442299. Each commit ran on a different machine of the same type.
- Runs are short: 6 to 8 s after 11 to 32 s of warm-up. The JIT compiler still takes about 4% of Onelog's CPU, and slow
  effects such as retention do not appear.

## T1 and T3: CPU and latency

```sh
scripts/compare 'onelog dense 100000' 'hivemq-kafka dense 100000' 'bare-epoll dense 100000' \
    'secure=onelog dense 100000 --secure' -- --ramp 4 --warmup 32 --duration 8 --timeout 10
```

Cells list the three runs in order. The bare server had 5 s of warm-up, and the runs at 50,000/s had 20 s.

| Readings/s | System | Per CPU-second | Cores | Acknowledgment p99, ms | Command p99, ms | Steal, % | Within the gates |
|---|---|---|---|---|---|---|---|
| 100,000 | Onelog | 18,915; 20,538; 19,352 | 5.3, 4.9, 5.2 | 12.5, 11.9, 12.2 | 17.4, 17.2, 17.4 | 0.5, 0.0, 0.1 | 3 |
| | HiveMQ with Kafka | 6,841; 7,353; 7,466 | 14.6, 13.6, 13.4 | 78, 55, 60 | 116, 93, 92 | 0.9, 1.9, 0.5 | 0 |
| 100,000 | Onelog at 186d27b, the reference of the next three rows | 19,209; 19,931; 21,094 | 5.2, 5.0, 4.7 | 12.2, 12.4, 11.5 | 16.3, 17.8, 16.1 | 0.1, 0.0, 0.0 | 3 |
| | with TLS, device passwords and SCRAM | 15,827; 16,676; 16,342 | 6.3, 6.0, 6.1 | 13.6, 13.4, 13.7 | 18.7, 18.4, 19.6 | 0.3, 0.0, 0.2 | 3 |
| | at commit 5973c98 | 20,034; 19,562; 19,527 | 5.0, 5.1, 5.1 | 11.7, 11.5, 12.2 | 17.8, 17.7, 18.8 | 0.0 | 3 |
| | Bare socket server | 58,301; 68,726; 67,390 | 1.7, 1.5, 1.5 | 5.4, 4.4, 4.3 | | 0.0 | |
| 50,000 | Onelog | 12,256; 13,435; 12,512 | 4.1, 3.7, 4.0 | 12.4, 11.3, 11.7 | 18.2, 16.3, 17.3 | 0.1, 0.0, 0.0 | 3 |
| | at the baseline, commit 6708dc7 | 10,248; 11,138; 11,640 | 4.9, 4.5, 4.3 | 8.4, 8.0, 7.1 | 15.2, 15.2, 13.8 | 0.4, 0.0, 0.0 | 3 |

- Ratios are taken run by run. The ratios of the medians are lower: 2.6 to HiveMQ, and 1.12 to the baseline.
- Against the [baseline](00-baseline.md), Onelog serves 1.20 (1.07) times the readings per CPU-second. Its
  acknowledgment p99 is 4 ms **longer**, because busy loops poll on a timer and busy shards are flushed less often.
- Commit 5973c98 predates security, replica moves and two of the four gateway threads. The ratio to it is 1.02 (0.96),
  which is within the noise. That is the sum of those costs and of the [gains](27-peak-rate.md) since then.
- One generator drove both: start the older checkout's `bin/onelog local`, and run the newer one's
  `bin/onelog bench dense --cluster`.

### Where a reading's time goes

Microseconds of CPU per reading on all three nodes together, from the threads' times in `/proc`, in the second run of 186d27b at
100,000/s. They include the commands and the five consumer groups.

| Threads | Work | User | Kernel | Bare server |
|---|---|---|---|---|
| Gateways | 1.2 socket reads and writes, MQTT, frames to the storage nodes | 7.4 | 21.5 | 14.6 |
| Main loops | Three replicas, sessions, five Fetch streams | 9.3 | 4.9 | |
| Write-ahead log | Group commits | 1.0 | 3.1 | |
| Segment writers | | 0.6 | 0.7 | |
| JIT compiler | | 1.8 | 0.1 | |
| **Total** | | **50** | | **14.6** |

T1 needs 45 µs for the ratio to the peer, and 25 µs for the ratio to the limit. The gateways alone exceed 25 µs. Much
of the rest is paid per cycle and not per reading, so a reading costs 80 µs at 50,000/s and 34 µs at 300,000/s. Longer
cycles would save CPU and miss T3. `mqtt.threads = 2` saves about 3 µs, and halves the peak rate.

## T2: the highest device rate

```sh
scripts/compare 'onelog dense 250000,300000,400000' -- --ramp 18 --warmup 24 --duration 8 --timeout 10
```

| Readings/s | Cores | Generator's cores | Acknowledgment p99, ms | Command p99, ms | Steal, % | Within the gates |
|---|---|---|---|---|---|---|
| 250,000 | 10.2, 10.4, 9.3 | 10.9, 11.1, 9.9 | 53, 44, 22 | 61, 56, 28 | 1.0, 3.8, 0.1 | 2 |
| 300,000 | 10.1, 10.5, 10.3 | 11.4, 11.7, 11.5 | 27, 27, 29 | 34, 32, 34 | 0.0, 0.0, 0.1 | 3 |
| 400,000 | 13.2, 13.2, 12.5 | 14.5, 14.1, 14.1 | 1,835; 4,014; 889 | 119, 253, 114 | 0.2, 2.5, 0.1 | 0 |

At these rates a little steal time is enough to miss the gate, as one run at 250,000/s did. At 400,000/s the cluster and
the generator take 27 of the 32 vCPUs, and the generator itself lags by 60 to 111 ms at p99. The median acknowledgment
takes 28 to 85 ms. The busiest device sends 1,060 readings/s with 16 in flight, so it falls behind above 15 ms, and such
devices make the tail. The rate rises gradually in these runs; a node that starts under the full load builds a backlog
of many seconds. HiveMQ without a durable acknowledgment was not measured.

![Acknowledgment p99 against rate, dense](charts/dense-ack.svg)
![Command p99 against rate, dense](charts/dense-command.svg)

## T4: the Kafka write path

```sh
scripts/compare 'onelog stream 200000' 'kafka-fsync stream 200000 --set partitions=6' \
    -- --batch-bytes 1048576 --ramp 4 --warmup 28 --duration 8   # the peak: 800000, --ramp 10 --warmup 11 --duration 6
fio --name=w --directory=/tmp --rw=write --bs=1m --direct=1 --numjobs=6 --size=4g --fdatasync=8 \
    --time_based --runtime=8 --group_reporting
```

Kafka with fsync needs 1 MiB batches and few partitions to sustain the rate
([journal 13](13-peers-and-roofline.md)). Onelog gets the same clients, and has 48 shards. Steal time was at
most 0.4%.

| Offered/s | System | Acknowledged/s, thousands | Cores | p99, ms |
|---|---|---|---|---|
| 200,000 | Onelog | 200 | 1.91, 1.84, 1.89 | 14.0, 13.9, 13.4 |
| | Kafka with fsync | 200 | 4.01, 3.53, 3.49 | 201, 159, 152 |
| 800,000 | Onelog | 732, 781, 760 | 5.1, 5.2, 5.6 | 1,819; 565; 999 |
| | Kafka with fsync | 544, 666, 646 | 5.2, 5.0, 4.7 | 8,847; 6,717; 7,307 |

The peak runs are outside the gates. Onelog writes each reading six times, to three write-ahead logs and three segments,
so its peak is 1.8 to 1.9 GB/s of payload. `fio` wrote 1.81, 1.79 and 1.76 GB/s after those runs. Kafka writes each reading
three times.

![Acknowledgment p99 against rate, stream](charts/stream-ack.svg)
