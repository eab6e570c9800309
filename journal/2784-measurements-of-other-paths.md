# Measurements of other paths

A record of earlier builds. [Other paths](../docs/reference/performance-paths.md) has the latest figures.

Except for [commands](#commands), these figures were measured on development builds of release 0.1.0.

Each case is `scripts/benchmark` followed by the arguments in its row; see [benchmarking](../docs/reference/benchmarking.md). The audit was
clean in every run. Journal entries [19](19-other-paths.md) and
[20](20-write-ahead-log-and-commit-quorum.md) have the changes and trade-offs.

**The machine was overloaded.** Three nodes and the load generator shared 32 virtual CPUs and one disk with other jobs, at a
raised scheduling priority; steal time was at most 1.2%. CPU per message is repeatable under these conditions. The latencies
are not, and show neither that a gate is met nor that it is missed on a quiet machine.

Each case ran three times, for 5 s after 4 s of warm-up. The cases of a round ran in turn on one cluster, so its compiled code
was warm and the replay read their data; give a fresh cluster `--warmup 30`. The two shard counts had fresh clusters and 10 s
of warm-up. `a / b` is the median and the worst run. CPU is that of all three nodes, and includes the background commands and
consumer groups. The figures predate that release's polling, batching and heap defaults, and concurrent inbox refills.

| Case | Arguments | Cores | CPU per message, or rate | p99 of each run, ms | Load average of each run |
|---|---|---|---|---|---|
| QoS 0 | `dense --devices 10000 --rate 50000 --qos0-percent 100` | 4.1 / 4.4 | 83 / 89 µs | consumer: 33, 42, 144 | 53, 139, 64 |
| QoS 1 | `dense --devices 10000 --rate 50000 --qos2-percent 0` | 3.8 / 3.9 | 77 / 77 µs | ack: 14, 289, 18 | 50, 150, 59 |
| QoS 2 | `dense --devices 10000 --rate 50000 --qos2-percent 100` | 4.8 / 4.9 | 97 / 97 µs | ack: 38, 1,106, 123 | 57, 158, 56 |
| 16-byte payloads | `dense --devices 10000 --rate 50000 --payload-bytes 16` | 3.5 / 3.9 | 69 / 78 µs | ack: 226, 87, 15 | 65, 149, 52 |
| 1 MiB payloads | `dense --devices 100 --rate 150 --payload-bytes 1048576 --groups 1` | 3.5 / 4.9 | 23,000 / 32,600 µs | ack: 202, 369, 17 | 68, 142, 46 |
| One hot connection | `dense --devices 1 --rate 100000 --max-in-flight 1024 --command-rate 100` | 1.3 / 1.3 | 13 / 13 µs | ack: 23, 360, 258 | 77, 139, 44 |
| One hot key | `stream --devices 1 --producers 1` | 1.0 / 1.0 | 4.8 / 4.8 µs | ack: 102, 367, 45 | 117, 100, 38 |
| 3 shards | `dense --devices 10000 --rate 50000 --shards 3` | 4.3 / 4.9 | 86 / 99 µs | ack: 53, 62, 37 | 146, 81, 32 |
| 3,000 shards per stream | `dense --devices 10000 --rate 20000 --groups 1 --shards 3000` | 5.1 / 5.4 | 256 / 268 µs | ack: 127, 224, 102 | 140, 78, 33 |
| 50,000 commands/s | `dense --devices 10000 --rate 1000 --command-rate 50000` | 3.6 / 3.8 | 72 / 75 µs | command: 229, 1,974, 45 | 85, 139, 41 |
| Replay from the start | `dense --devices 100 --rate 1000 --groups 0 --scanners 4 --preload 20` | 3.3 / 3.6 | 691 / 243 MB/s | command: 332, 132, 56 | 141, 88, 30 |
| `stream` at 200,000/s | `stream` | 1.8 / 2.0 | 9.2 / 9.9 µs | ack: 74, 22, 59 | 122, 108, 44 |
| `stream` near its peak | `stream --rate 800000 --producers 8 --zipf-exponent 0.5 --groups 1` | 2.8 / 2.8 | 3.5 / 4.1 µs; 698,320 readings/s at worst | ack: 3,441, 1,036, 52 | 127, 99, 34 |
| Idle cluster | `bin/onelog local`, then `pidstat 10 3` after 75 s | 0.13 / 0.14 | | | 28 |

## Commands

This build has outcome events on, and commit 0a980aa has none. They ran alternately, each with three nodes and the generator on 8 vCPUs, beside three other clusters on a host
with much steal time. So compare the columns, and not the absolute values. The arguments follow `dense --devices 10000 --groups 0 --ramp 8 --warmup 30 --duration 12`.

| Case | Arguments | Cores of 0a980aa | Cores of this build |
|---|---|---|---|
| 30,000 commands/s, QoS 1 | `--rate 100 --command-rate 30000 --qos2-percent 0` | 2.77, 3.28, 2.96 | 2.43, 2.57, 2.57 |
| The same, QoS 2. The p99 is 15 s on both builds. | `--qos2-percent 100` | 3.64, 3.69, 3.93 | 3.47, 3.15, 3.22 |
| 60,000 commands/s on six nodes, against 30,000 on three | `--command-rate 60000 --nodes 6` | | 4.05 against 2.49 |
| Three broadcasts a second | `--rate 10 --broadcast --command-rate 3` | 1.98, 2.04, 1.95 | 2.00, 2.02, 2.01 |
| What an MQTT subscriber adds to 50,000 readings/s | `--rate 50000 --command-rate 0 --mqtt-subscriber` | 0.74 | 0.62 |

## Fan-out

These ran at commit c2508a3 on an otherwise idle machine, each on a fresh cluster for 7 s. All met the gates.

| Case | Arguments | Cores | p99 of each run, ms |
|---|---|---|---|
| One message to 30,000 subscribers | `dense --devices 30000 --rate 0 --groups 0 --broadcast --command-rate 1 --warmup 8` | 1.2 / 1.4 | command: 131, 152, 129 |
| An MQTT subscriber of 100,000 readings/s | `dense --devices 10000 --groups 0 --mqtt-subscriber --ramp 12 --warmup 15` | 5.4 / 5.9 | consumer: 21, 24, 28 |

## Limits

- **A broadcast** costs a replicated inbox entry, a socket write and a socket read per connected subscriber, about 40 µs in all
  in the run above, which predates [the queues of filters](../docs/internals/sessions.md#broadcasts).
- **One MQTT subscriber** that has fallen behind catches up at 100,000-220,000 readings/s, because its inbox holds 4,096 messages
  per round trip. So at 100,000/s a backlog drains slowly. Use a consumer group for more.
- **Thousands of busy shards** leave little to batch. A checkpoint writes and syncs one file per shard, which limits a node to
  about 300 MB/s with 3,000 of them; raise `storage.wal_bytes`.
- **The peak of `stream`** on one machine is [the disk's limit](2780-measurements-on-one-machine.md#t4-the-kafka-write-path).
