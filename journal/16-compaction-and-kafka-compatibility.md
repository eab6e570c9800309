# Compaction, and the rest of the Kafka surface

Kafka Streams and Kafka Connect do not start without compacted topics, and newer clients offer a second group protocol.
All timings below are single runs on three local nodes of a shared 32-core machine whose load average was 50 to 130.
They show orders of magnitude only.

## Compaction

Replication, catch-up and repair all assume that an entry has the same bytes on every replica: a damaged entry is
replaced by a peer's entry with the same index and epoch. Compaction must not weaken that for streams that do not use it.

| Option | Verdict |
|---|---|
| Rewrite segments on each replica, as Kafka does | Not built. Replicas would differ, so repair and log matching would need a second mode. |
| Append live records again and move the log start | Not built. Offsets change, so consumers and devices get old values again, and Connect's configuration records change order. |
| Keep the last record of each key in the state machine | Not built. Simplest, but the whole table would live on the heap of every replica and in every snapshot. |
| Append live records as *state*, with their offsets; keep only an index in memory | Chosen. Storage is unchanged. Replication gained a read by index and a hook in the retention check. |

One ordering fact makes it safe: a pass ends below the log's end, so its chunks lie above any log start that it allows.
Only its last entry changes state, so a pass that loses leadership needs no cleanup. Deletion goes through ordinary
retention, so groups and sessions hold it back with no new code. The price is that kept records cross the network and the
write-ahead log again at every pass, uncompressed.

| Input, 100-byte values | Passes | Copied | Full read before, after (Python client) |
|---|---|---|---|
| 200,000 records, 1,000 keys | 1 | 0.1 MB | 0.9 s, 0.6 s |
| 2,000,000 records, 1,000,000 keys | 9 in 47 s | 891 MB | 3.1 s, 1.5 s |

What went wrong or remains:

- The first dirty ratio subtracted the size of the last result from the closed segments. On an idle log that result lies
  *after* those segments, so the ratio went negative and the first large run stalled after 5 passes, with 780,000 superseded records left. Only
  chunks inside the counted segments are subtracted now. The small tests had missed it.
- A pass notes about 250,000 keys in its 32 MiB, and copies everything that is kept. So the copying is quadratic in the
  number of distinct keys. Hashing keys would fit five times as many, at the risk of losing a record to a collision.
- Passes start at the 5 s retention check, one per shard, so a large backlog drains at about 50,000 distinct keys a second.
- Tombstone retention cannot count from the record's timestamp, because Streams writes event times. The index logs when a
  range was first compacted.

## Topic settings

Streams sends `segment.bytes`, `cleanup.policy`, `retention.ms`, `min.compaction.lag.ms` and `message.timestamp.type`.
Accepting `segment.bytes` and ignoring it would have been one line; it now sets the log's segment size.

Two concurrent IncrementalAlterConfigs calls each wrote a whole copy of the settings. The command now carries the settings
that it expects, and the node repeats it on a conflict. That keeps Kafka's setting names out of the controller. A change took
66 to 81 ms.

## Adding partitions

More shards move MQTT keys, which breaks exactly-once for a retransmission, and session cursors are sized by the shard count.
Keeping MQTT keys on the old shards would solve the first problem only. So partitions can be added where neither exists: on
a stream with the template `none`, which no topic or filter can match. Going from 1 to 12 partitions took 0.1 s, and to 1,000
took 0.3 s.

## The consumer protocol (KIP-848)

It reuses the classic group's compare-and-set save, so the controller did not change. Each change saves the whole group,
which is quadratic in the member count, but saves are coalesced. From the first subscription to a balanced assignment took
1.2 s for 3 members with 12 partitions and 2.4 s for 100 members with 1,000; the 1 s heartbeat dominates. Patterns use RE2/J,
because a backtracking matcher would let one client stop the main loop.

## Connection memory

Making a request wait for memory lets a client that sends half a request block all others. Closing the largest holder punishes
a healthy consumer with a big response. The budget closes by bytes times time without progress, and shrinks Fetch responses
first, so healthy overload closes nobody.

librdkafka's test 0038 read records out of order once, at a load average of 140. Its producer is not idempotent and pipelines
1 MB requests, so a refused batch is retried after later ones. One connection could have 256 of them in progress, four times
the queue of held batches. A connection now stops reading at 16 MiB. The test passed afterwards, on a less busy machine, so this
cause is likely but not proven: a shard that refuses writes for over 1 s has the same effect.

## `kcat -C -e` after the loss of two nodes

The survivor named a dead leader until its controller timeout passed, and librdkafka queues an offset query for a dead broker
until its own timeout. The survivor now names no leader as soon as it has no connection to any other replica. Doing so whenever
the leader alone is unreachable was rejected: under a partial partition the node would hide a healthy leader indefinitely.

## The greatest timestamp (ListOffsets v7)

It bisects over the existing time index, so storage needed nothing new: 0.12 s on 200,000 records and 0.15 s on 2,000,000.

## Fuzzing and simulation

One minute of Jazzer per target found no defect.

| Target | Runs |
|---|---|
| Record batches, against Kafka's decoder | 2,205,000 |
| Request frames, on simulated nodes | 202,000 |
| Node-to-node messages and snapshots | 1,963,000 |
| Damaged store files, through recovery and reads | 71,000 |
| Manifest and log change records | 1,427,000 |

In 400 simulator seeds with the two new clients, 2,017 passes completed and 33 were aborted by faults, and members received
28,540 assignments. No scan missed a key, and no partition had two owners.
