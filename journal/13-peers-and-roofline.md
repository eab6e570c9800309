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

