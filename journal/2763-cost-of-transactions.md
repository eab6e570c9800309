# The cost of transactions on a quiet machine

**Question.** T20 asks for twice the records per broker CPU-second of Kafka with fsync, at no worse a commit p99, and for a stall of at most 1 s when a coordinator crashes. [Entry 2420](2420-transaction-coordinator.md) had 1.3 to 1.5 times, on an overloaded host.

**Result.** With the defaults it is 1.6 to 1.7 times, so that part is missed. Three changes of settings together give 2.1 to 2.4 times. The commit p99 and the stall are met.

```sh
scripts/benchmark-transactions onelog --rate 50000 --warmup-seconds 80 --seconds 20 --kill-coordinator
scripts/benchmark-transactions kafka-fsync --rate 50000 --warmup-seconds 80 --seconds 20
```

The code was that of c3652922 with the changes of entries 2761 and 2762. All six rows ran side by side, three times, on an otherwise idle 32-vCPU AMD EPYC virtual machine.
Each had 5 vCPUs for its three brokers and the application, and all shared one disk. Every total was exact.

| Design | Records per broker CPU-second | Times Kafka, by run | Commits in 20 s | Commit p99, ms | Longest gap after the kill, ms |
|---|---|---|---|---|---|
| Kafka 4.4 with fsync | 26,958, 26,909, 28,304 | | 209-238 | 72-88 | not run |
| Defaults | 42,807, 46,051, 48,312 | 1.59, 1.71, 1.71 | 509-569 | 33-46 | 664-748 |
| A. No key index: `tiering.keys.range_key_count=0` | 48,109, 49,742, 51,729 | 1.78, 1.85, 1.83 | 556-572 | 30-37 | 572-691 |
| B. One loop for all shards, and one for Kafka: `transport.shard_loop_count=0`, `kafka.threads=1` | 48,493, 50,171, 54,043 | 1.80, 1.86, 1.91 | 560-577 | 32-37 | 511-525 |
| C. Fewer rounds: `replication.group_commit_interval=5ms`, `round_token_interval=10ms` | 50,335, 50,154, 53,845 | 1.87, 1.86, 1.90 | 474-478 | 33-40 | 589-919 |
| A, B and C | 56,539, 61,360, 67,860 | 2.10, 2.28, 2.40 | 476-493 | 32-35 | 611-710 |

Onelog makes 2.1 to 2.7 times as many commits as Kafka for the same records, because the application's interval starts when its last commit has returned.

## Where the time goes

With the defaults, the three nodes use 1.04 to 1.17 cores: 0.62 to 0.70 on the loops, 0.13 to 0.15 for the write-ahead log, 0.07 to 0.14 for the compilers, and 0.2 for Raft, the key index's files and the rest.
A profile of 10,000 samples, from a loaded host, has no hot spot in the loops: 12% for the key index on all three replicas, 7% for validation, 18% in system calls, 5% for periodic checks and 5% for the controller's commits and their images.

**The roofline** is an estimate. About 8 MB/s are produced, and 70 MB/s pass through sockets and disks: 0.07 cores at 1 ns per byte. 28 commits a second, each of four dependent rounds on three disks, and 50 rounds for the input need about 500 syncs a second: 0.03 cores at 60 us each.
Parsing 130,000 records a second once is below 0.01 cores. That is about 0.11 cores, so the defaults are ten times above it, and the best settings seven times. At this rate, wake-ups, timers and small messages cost more than the records do.

## Why the defaults stay

Each design gains 7 to 18% by itself, and costs another workload. A removes the index of searches by key. B limits a node's shards to one core. C adds up to 5 ms to every acknowledgment on a lightly loaded node.
A cluster that mostly runs transactions can set them.

## The cost without transactions

T20 allows 2% more CPU for the main job. Alternating runs differ by 5% and more, and other changes lie between the commits of transactions, so a comparison of builds cannot show that.
Instead, `dense` ran once at 20,000 readings/s with 6,000 devices, on a loaded host, near ce316971. Of 39,038 CPU samples of the three nodes, about 40 (0.1%) were in a method of transactions, markers or isolation.
That misses indirect costs, such as larger objects and added branches in other methods.
