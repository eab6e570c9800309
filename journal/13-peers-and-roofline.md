# The peers and the roofline

## Problem

The performance targets are ratios: to a bridged stack (HiveMQ Community Edition in front of Kafka), to
Kafka, and to the kernel's socket path. The machine varies too much for figures from another hour, so
the peers must start with one command, run under the same generator and audit, and be tuned well enough
that beating them means something.

## Holding the acknowledgment in HiveMQ

The obvious extension suspends the inbound PUBLISH until Kafka acknowledges it. HiveMQ keeps one queue
of interceptor calls per client, and a suspended call blocks that queue. A device is then limited to one
reading per Kafka round trip, whatever its window, and the busiest devices of `dense` fall behind
without bound. The alternative sends the reading to Kafka at once and suspends the outbound PUBACK or
PUBREC. Readings that queue behind a suspended acknowledgment then share the next round trip.

| 1,500 devices, 3,000 readings/s, overloaded machine, one run each | Acknowledgment p50 | p99 |
|---|---|---|
| Suspend the PUBLISH (`--set pipelined=false`), 3 partitions | 63 ms | 7,897 ms |
| Suspend the acknowledgment, 6 partitions | 76 ms | 177 ms |

The second is the default, although it costs a second interceptor call per reading.

36,000 connections need two processes, and the Community Edition has no clustering. Each process reads
all commands from Kafka and publishes only those of devices that have connected to it. The audit of
36,000 devices with 2,000 commands/s is clean.

## Tuning

An otherwise idle 32-vCPU machine; one run each, of 4 to 6 s. Differences of a few percent mean nothing.

| `hivemq-kafka`, `dense` at 100,000/s, 3 partitions | Per CPU-second | Cores | Acknowledgment p99 | Command p99 | Steal |
|---|---|---|---|---|---|
| linger 5 ms, G1 in Kafka, 4 processors | 6,452 | 15.5 | 81 ms | 130 ms | 3.0% |
| **linger 15 ms, parallel collector, 4 processors** | 6,567 | 15.2 | 56 ms | 104 ms | 1.1% |
| linger 10 ms, parallel collector, 8 processors, 2 replica fetchers | 5,850 | 17.1 | 71 ms | 72 ms | 1.1% |

All sustain the rate with a clean audit, and all miss the 50 ms gate. The warm-up was 20 s, which may
leave some compilation in the figures. A run at 50,000/s did not finish within the 70 s that it was
given, against about 52 s for the others; its log was not kept, and the cause is unknown.

| `stream` at 200,000/s | Acknowledged/s | Cores | p99 |
|---|---|---|---|
| `kafka`, 48 partitions | 199,845 | 11.4 | 14.7 ms |
| `kafka-fsync`, 3 partitions | 177,191 | 4.0 | 6.9 s |
| `kafka-fsync`, 48 partitions, 4 replica fetchers | did not finish within 70 s | | |

Wrong guess: that the fewest partitions also suit `stream`. With 3 it did not sustain the rate, probably
because a producer sends at most one 128 KiB batch per partition per request. A second round, one run each:

| `kafka-fsync`, `stream` at 200,000/s | Acknowledged/s | Cores | p99 |
|---|---|---|---|
| 12 partitions, 128 KiB batches | 151,716 | 3.4 | 17 s |
| 48 partitions, 1 MiB batches, with 1 and with 4 replica fetchers | neither finished within 90 s | | |
| **6 partitions, 1 MiB batches** | 199,670 | 3.7 | 143 ms |

The comparison uses the last row. Other partition counts with 1 MiB batches, and a longer `--linger-ms`, are untried.

With the generator's later poll timer ([17](17-steady-state-cpu.md)), `hivemq-kafka` failed the audit in two of
seven runs. The one whose log was read had one undelivered command. That would also explain the unfinished run
above, which would have waited for the 60 s timeout.

## The limit

| Three bare servers, `dense` at 100,000/s, 20% QoS 2 | Per CPU-second | User cores | System cores |
|---|---|---|---|
| epoll, no sleep | 40,026 | 0.08 | 2.42 |
| epoll, 1 ms between cycles | 43,284 | 0.07 | 2.24 |
| io_uring, 1 ms between cycles | 48,590 | 0.02 | 2.04 |

A reading is 1.2 exchanges, so one receive and one send cost 19 us with epoll and 17 us with io_uring.
Removing nearly all system calls gains only 12%: the cost is in the TCP path, not in entering the kernel.

The disk terms below come from 1 s per job on a machine that was busy with other work, so they are
lower bounds.

| Job of `peers/disk.fio` | Operations/s | MiB/s | CPU per job |
|---|---|---|---|
| `overwrite-64k-sync` | 4699 | 294 | 25% |
| `overwrite-64k-sync-3-writers` | 5624 | 352 | 10% |
| `append-64k-sync` | 532 | 33 | 12% |
| `sequential-write-direct` | 1512 | 1512 | 15% |
| `sequential-write-buffered` | 1249 | 1249 | 46% |
| `sequential-read-direct` | 1696 | 1696 | 16% |
