# Measurements of transactions, events and the object store

A record of earlier builds. [Performance](../docs/reference/performance.md) has the latest figures.

## Transactions

```sh
scripts/benchmark-transactions onelog --rate 50000 --warmup-seconds 60 --seconds 20 --kill-node 0
scripts/benchmark-transactions kafka-fsync --rate 50000 --warmup-seconds 60 --seconds 20 --kill-node 0
```

A Kafka Streams job counts 100-byte records under 100,000 skewed keys in 12 partitions. Its four threads commit every 100 ms at best, and the benchmark checks every total.
These are three alternating runs on three nodes, one for each killed node. They shared 16 vCPUs of an AMD EPYC with other work, at load averages of 90 to 185, so only the ratios mean much.

| | Onelog | [Kafka 4.4 with fsync](../docs/reference/benchmarking.md#peers) |
|---|---|---|
| Records per broker CPU-second | 44,000 to 48,600 | 32,500 to 34,600 |
| Commits in 20 s | 307 to 396 | 74 to 102 |
| Commit p99, from sending the offsets | 118 to 144 ms | 279 to 352 ms |
| Longest time between a thread's commits after the kill | 0.9 to 1.3 s | 10.6 to 14.6 s |

Each of Onelog's runs ended with exact totals. One of Kafka's did not within the 90 s that the benchmark waits; that run did not record whether it was only behind.

## Events

Measured with three nodes on 8 vCPUs of a busy host, one run per cell. CPU is that of all nodes, and latencies are p99 from the scheduled send.

| `scripts/benchmark dense --devices 10000 --groups 0 ... --events off` and `on` | Cores, off / on | Command, ms, off / on | Outcome, ms |
|---|---|---|---|
| `--rate 20000 --command-rate 2000` | 2.72 / 2.79 | 82 / 92 | 217 |

That is the command rate of the whole fleet. The 0.07 cores are within the noise, and 0.4% of the 18.6 that [the fleet](2782-measurements-at-scale.md) took without events.
The full fleet and a reconnect storm have not been measured with events. [Other paths](2784-measurements-of-other-paths.md#commands) has the cost at higher rates.

## Object store

Three nodes, the generator and the store shared one machine of 32 virtual CPUs. Each figure is from one run, unless several are shown.

| Quantity | Measured | Command |
|---|---|---|
| One meter's 358 records among 15 million in one shard, on the disks | 2.1, 1.8 and 1.8 s, with the start of `onelog` | `scripts/benchmark-history` |
| The same from MinIO on loopback | 2.6, 2.2 and 1.9 s | the same, with `ONELOG_OBJECT_STORE_*` set |
| Compressing and indexing an upload | 1.7 and 1.9 us per reading. The total rose from 47 to 56 us in one pair of runs on an overloaded machine. | `scripts/benchmark fleet-json --devices 18000 --rate 50000 --shards 12` |
| All that a store adds, with backups | 102 and 110 us per reading, against 89 and 89 without, on an overloaded machine. The upload threads took 1.4 us of that. Threads that never use the store rose too, so the comparison is not conclusive. | `scripts/benchmark fleet-json --devices 6000 --rate 12500 --command-rate 100 --shards 3` |
| [Backups](../docs/operations/recovery.md), every two minutes | 6.9 and 7.0 MB, or 5% of the objects written. The sessions took 175 bytes each. | the same |
| Writing the local index by key | 0.3 us per reading, for three replicas | the same |
| Decompressing a replay | 1.5 core-seconds per GB of readings | `scripts/benchmark dense --payload json --shards 12 --preload 15 --scanners 4 --topic-setting local.retention.ms=0` |

Two consumers replayed 1.6 GB/s from a directory beside 20,000 readings/s, while other jobs used the machine. Commands then had a p99.9 of 152 and 224 ms in two runs,
and acknowledgments missed their p99 of 50 ms. No figure is from a store with a real network's latency.

A stream's own `compression.type=zstd` shrinks a JSON reading from 464 to 126 bytes on the disks and between nodes, but leaves it at 118 in an object instead of 93.
It added 10 us per reading in a loaded run of the third command, 3 of them because each replica decompresses the keys.

### Rebuilding a node

```sh
scripts/rebuild-benchmark store 270 fleet-json --devices 2000 --rate 10000 --command-rate 100 --warmup 5 --duration 285
```

This erases one of three nodes after 270 s of load. These are single runs with `JAVA_OPTS=-Xmx2g`, over loopback on a 32-vCPU machine that was busy with other work.
Both audits were clean, and both missed the gate for acknowledgments. The time includes the start of the process, so a log this small shows the gain only in bytes.

| First argument | Logs of the streams | Copied | In sync after |
|---|---|---|---|
| `disk` | 1,268 MiB | 1,312 MiB | 9.2 s |
| `store` | 1,250 MiB | 362 MiB | 8.0 s |

## The pause of a split

Each parent's leader logs its `pauseMs`. These runs split `readings` from 12 to 60 shards during `scripts/benchmark dense --devices 10000 --rate 10000 --shards 12 --groups 0`,
with no retained messages. The three nodes shared 16 cores of an overloaded machine, on which the acknowledgment p99 of a second was 40 to 200 ms before the split.

| Run | Whole growth | Pause per parent | Slowest acknowledgment | Disconnects |
|---|---|---|---|---|
| 1 | 1.3 s | 73 to 244 ms | 0.8 s | 0 |
| 2 | 1.3 s | 128 to 328 ms | 0.9 s | 0 |
| 3 | 2.0 s | 160 to 422 ms | 1.5 s | 0 |

The pause grows with the parent's retained messages and client fences, which it copies in rounds of up to 1 MiB.

[Streams](../docs/internals/streams.md#growth) describes the hand-off.

## The log store

`LogStoreBenchmark` appends entries of 1-4 KiB and starts a group commit every millisecond. The figures are ranges over
three runs of 3-4 s, of a development build of 0.1.0 on a 32-vCPU AMD EPYC virtual machine with one virtual disk. Latency runs from the scheduled append
to durability. Cores include the load generator and the JIT compiler.

| shards | load | appends, MB/s | other, MB/s | p50, ms | p99, ms | cores |
|---|---|---|---|---|---|---|
| 48 | 100 MB/s | 102 | | 0.44-0.46 | 2.4-4.1 | 0.43-0.49 |
| 48 | 500 MB/s | 503 | | 0.57-0.85 | 2.9-5.3 | 0.64-0.82 |
| 48 | 100 MB/s, 4 cold scans | 102 | 2,410-2,780 | 0.7-1.5 | 4.8-6.8 | 1.2-1.4 |
| 48 | 100 MB/s, 8 bulk writers | 102 | 480-670 | 1.4-1.6 | 7.4-8.9 | 0.8-1.0 |
| 3 | overload | 940 | | | | 0.6-0.7 |
| 48 | overload | 620-1,020 | | | | 0.7-0.9 |
| 3,000 | overload | 230-310 | | | | 1.5-1.8 |

Opening the store takes 0.5-0.7 s in a new JVM, with an empty log or one of 4 GiB.

```sh
mvn -q -Dquick -pl storage -am package dependency:build-classpath -Dmdep.outputFile=target/classpath
# directory, shards, MB/s, seconds, cold scans, bulk writers; scans need the data of an earlier run
java --enable-native-access=ALL-UNNAMED -XX:+UseParallelGC -Xmx2g \
  -cp storage/target/classes:storage/target/test-classes:$(cat storage/target/classpath) \
  io.onelog.storage.disk.LogStoreBenchmark /tmp/storage-benchmark 48 500 4 0 0
```
