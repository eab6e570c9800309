# The load generator and its audit

## Problem

Every performance figure depends on the generator, and so does most of the evidence that real
processes lose nothing. It has to check billions of messages from up to 2,000,000 devices in over 100
processes, and must not add latency of its own to a 15 ms target.

## An exact audit without a record of each message

| Option | Memory | Weakness |
|---|---|---|
| A set or bitmap of message ids per reader | per message: 45 MB per group for 30 minutes of `fleet`, and growing | unbounded, and blind to order |
| A count and an order-independent hash per reader | constant | blind to order, names no message, and a legal QoS 1 duplicate breaks it |
| **The next sequence number per device, plus the gaps** | 8 bytes per device and reader | gaps need memory |

A gap is nearly always a fault already, so gaps can be capped (100,000) without hiding one. They are
kept only to distinguish a late message from a duplicate. A property test compares the lost, duplicated
and reordered counts with an audit that stores every message.

Three rules needed thought:

- **A rebalance is not a duplicate.** Each offset is audited once per group, and a duplicate is one
  message at two offsets. Reading an offset again is legal only after an assignment, and only from an
  offset at least as high as the last acknowledged commit. That also checks that commits are durable.
- **QoS 1 duplicates.** "Allowed if the device lost its connection" excuses everything once all nodes
  have been killed. The limit for readings is the number of PUBLISH packets that the device resent.
  Commands keep the weaker rule, because a device cannot know which of its PUBACK packets arrived.
- **Agreement of groups.** A hash of all records of a partition differs if one group stops a moment
  later and sees a late duplicate. Only first occurrences are hashed, with their offsets.

Devices use packet ids 1 to the window size instead of counting to 65,535. A release that the broker
forgets then swallows the very next reading; with a counter, a short run never reuses an id. The cost
is that the generator does not exercise a device's id wrap-around.

## Send times are a function

An open-loop device that is disconnected accumulates scheduled times, which is memory per message.
Instead, message `n` is due at `phase + n * period`. A backlog is one integer, a retransmission is
regenerated, a consumer on another machine computes latency without a timestamp, and the smallest
payload is 12 bytes. A burst is a limit on the phase. Poisson arrivals per device were given up for
this; real meters are periodic, and thousands of random phases still arrive irregularly in total.

`dense` uses Zipf exponent 0.5. With exponent 1 the busiest of 36,000 devices sends 9% of 100,000
readings/s, and 16 in flight then require a mean round trip below 1.8 ms: the result would measure one
connection's window. With 0.5 it sends 264/s, 190 times the rate of the least busy. Commands and
`stream` keys have no such window and use exponent 1.

## Keeping the generator out of the result

Measured with 36,000 devices against three processes that only acknowledge, on the 32-vCPU machine
while it also ran builds. Each row is one run of 4 to 6 s, so only the large differences mean anything.

| Change, at 100,000 readings/s | Acknowledgment p50 | p99 | Generator cores |
|---|---|---|---|
| 4 event loops, parallel collector | 181 ms | 508 ms | 4.3 |
| 10 event loops (two runs) | 0.4, 0.5 ms | 23, 118 ms | 6.6, 5.5 |
| and ZGC with a pre-touched heap, in the acknowledging processes too | 0.3 ms | 3.4 ms | 6.5 |

- Wrong guess: that a loop sustains 50,000 readings/s. It saturated at 25,000, and the summary
  attributed the delay to the broker. The report now has a `generator lag` row, and a gate on it.
- Wrong guess: that young collections take a few milliseconds when nothing survives. The log showed
  10 to 30 ms with 18,000 connections and only 1 MB surviving, probably from scanning the cards that
  every write dirties in long-lived channel objects.
- At 500,000 readings/s, 20 loops held the rate on 14.5 cores with p50 25 ms and p99 122 ms. 32 loops
  were worse in three runs (p50 67 to 176 ms), with the machine oversubscribed. Loops are therefore
  capped at a third of the processors per worker. Whether the gates can be met at that rate on an
  otherwise idle machine is not yet measured.
- With the producer's default `batch.size` of 16 KiB, `stream` at 200,000/s against one Kafka 4.4 node
  with 12 partitions had an acknowledgment p99 of 2.4 s but a longest stall of 32 ms: the hot
  partition was limited to one small batch per request. With 128 KiB, p99 was 16 ms. That is the default.

## Clocks

Latency spans processes. On one machine they share the monotonic clock, and an estimated offset would
only add error. Across machines, a single estimate drifts: 50 ppm is 90 ms in 30 minutes. So a worker
probes the coordinator ten times a second, and moves its offset only as far as needed to be consistent
with the probe. Locally the offset stays zero, and a delayed probe changes nothing.

## Validation

Before it ran against Onelog, the generator gave clean runs against Mosquitto 2.0.11 (`dense`, 10,000
devices, acknowledgments only) and Kafka 4.4 (`stream`, five groups of two members, 1.4 million
records). It uses Netty's MQTT codec, so it shares no parser with Onelog's gateway.
