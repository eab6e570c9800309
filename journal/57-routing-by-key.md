# 57: Routing by key, and the cost of a delivery

## The problem

Every node that led session shards polled every source. A reply ended the poll, so each commit cost a scan, a reply and a new request for each
polling node. The key filter had 65,536 bits, which a fleet fills, and it also held the keys of followers. Four shard loops per node would
have multiplied the pairs by 16.

On an 8-vCPU virtual machine, `dense --rate 100 --devices 14000`, which is almost only its 2,000 commands/s, took 2.2 cores and sent 10,900
frames/s between nodes. In a profile, the session classes themselves took 0.23 of 2.6 cores. The transport took 1.1 and the write-ahead log 0.5,
so the cost was in the frames and commit rounds that sessions cause.

## Which keys a source knows

| Option | Verdict (reasoned, not built, except the last) |
|---|---|
| A larger bitmap | It has one bit per key, so 1% of false positives need 100 bits per key, and each barrier sent all of it. |
| Exact hashes of all keys at every source | One lookup per record, but about 16 bytes per key of the fleet on every loop, and a failover sends them all. |
| Forward each record through its key's home shard | It needs no registration at the source, but adds a hop, and cursors and barriers would span two leaders. |
| Only implied home keys, and all keys otherwise | A fleet whose client id is `charger-17` and whose key is `17` would stay quadratic. One subscriber of `devices/ID/#` would draw 1/48 of all readings. |
| **Implied home keys above 64 per shard, and a growing Bloom filter for the rest** | Chosen. |

The filter sets five bits in one word, so a probe is one memory access. It still needs one probe per polling loop, and its false positives
add up: 1.8% extra records with 36 loops and 2.0% with 48. Implied keys have neither cost.

## Pushing

The first idea was a subscription protocol with credits and renewals. It turned out that the poll already had everything: it only had to
survive its replies. Its byte budget is the credit, and its end is the renewal. Catching up, barriers and timeouts kept their code.

A pushed record moves only the positions of the session shards that it matches. The others are up to a second behind, which has two consequences:

- A subscription starts at the position, and its retained scan ends there. So polls do not become live while a subscription waits.
- Every barrier would scan that second again, for each loop, possibly from disk. A poll therefore names the live poll that it replaces, and the
  source continues from there.

`RoutingCostTest` sends 200 commands per second and node for 3 s, to 8 devices per shard. The old code ran with one loop per node and the new with four.
The figures are per command, and include the periodic messages. Rows with implied keys use a filter of 512 bits, which stands in for a full one.

| Nodes, shards | Keys | Records sent, old / new | Polls and replies, old / new | Of the new, progress reports at most | All session messages, new |
|---|---|---|---|---|---|
| 3, 48 | implied | 3.0 / 1.00 | 4.3 / 1.2 | 0.24 | 3.2 |
| 3, 360 | implied | 3.0 / 1.00 | 4.2 / 1.2 | 0.24 | 3.3 |
| 9, 48 | implied | 4.2 / 1.00 | 6.1 / 1.5 | 0.72 | 4.1 |
| 9, 48 | listed | 3.0 / 1.02 | 5.1 / 1.6 | 0.72 | 4.3 |
| 12, 48 | implied | 4.4 / 1.00 | 6.4 / 1.8 | 0.96 | 4.8 |
| 12, 48 | listed | 3.0 / 1.02 | 5.3 / 2.0 | 0.96 | 5.0 |
| 50, 360 | implied | 16.5 / 1.00 | 27.1 / 4.3 | 4.0 | 10.8 |

Each record is scanned exactly once, and a command causes at most three session messages at any size. **The periodic messages still grow with
the cluster.** With 50 nodes and 100 gateways, a node sends up to 800 progress reports, 200 announcements and 400 heartbeat replies per second. Their timers
are aligned, so that those for one node can share a write. At an assumed 4 µs each, that is under 1% of a core. The test has no replication, and
2,880 sessions stand in for 20 million, on whose number implied keys do not depend.

Stretching the progress interval with the number of sources would make that term constant. It was not done: cursors would be 6 to 12 s old at 50 nodes,
cold reads bypass every cache, and a new leader would read that much of all 360 shards from disk.

## Acknowledgments and idle channels

| Change | Before | After |
|---|---|---|
| A completion waits up to 50 ms at the gateway | 206 frames for 200 acknowledgments in one second | Under 30 |
| One heartbeat per gateway and shard loop; 360 shards and 100 gateways | 73,000 batches/s | No batch, and 2,400 messages/s |
| Announcements go to one loop of each node, which shares them; 50 nodes | 40,000/s | 10,000/s |
| A leader looks at its channels only when the oldest contact could have timed out | Every channel in every tick | About every 3 s |

All ticks of the session module took 5.9 ms/s on three nodes, with 48 shards and with 360. Its whole time on the storage loops was 114 and 131 ms/s.

The leader tells the gateway when a completion is urgent, because only it knows that an inbox has shrunk to two entries. The price of the deferral is
that a device which loses its connection right after a PUBACK gets the message again somewhat more often.

A PUBREC is not deferred at the gateway. Some client libraries hand a QoS 2 message to the application only at PUBREL, so the delay would be command
latency. At 400 PUBRECs/s over 36 pairs of gateway and node, a delay of 20 ms would also merge few of them. Its commit does use a later round on a busy node.

A first version of the heartbeat's reply said nothing about single channels, on the assumption that a lost batch always comes with a broken connection.
A `PeerFilter` drops messages silently, so the reply now carries each channel's sequence.

## What each change gains

`dense --rate 100 --devices 6000` ran on one build, with the shards on the main loop, and with three versions of the session module in turn.
Each run had 22 s of warm-up and 8 s of measurement on the 8-vCPU machine.

| Session module | Frames/s between nodes | Cores | Steal time, % |
|---|---|---|---|
| Before b2ba9fb | 10,999, 10,130, 11,279 | 2.27, 1.65, 1.92 | 4.6, 0.2, 0.2 |
| b2ba9fb: pushing by key | 9,047, 8,938, 8,986 | 2.15, 1.83, 2.10 | 1.0, 0.4, 2.4 |
| 56c650b: also deferred completions | 8,490, 8,448, 7,145 | 1.39, 1.64, 2.18 | 0.1, 0.2, 7.1 |

Frames fell by about a quarter, but **on three nodes these runs show no gain in CPU beyond the noise**. In one profile of each, the session classes fell from
227 to 147 ms/s; other modules also changed between those two. Entries stayed near 4,300/s and syncs near 3,500/s, and those are the remaining cost.
The next step would be to send a QoS 1 command before its inbox entry is committed, so that the entry could wait 100 ms. It was not built, because that
entry fixes the packet id across a failover.

The other paths of delivery alternated with the release on the same machine, for 10 s each after 15 or 25 s of warm-up. The generator shared its 8 vCPUs, so
all runs but one missed a gate, and the wide subscriber ran at half of its usual rate. Every audit was clean.

| Case | Cores, 6dd8710 | Cores, 678c74c | p99 ms, 6dd8710 | p99 ms, 678c74c |
|---|---|---|---|---|
| 50,000 commands/s | 3.81, 3.42, 3.97 | 4.10, 3.96, 4.33 | 80, 36, 96 | 60, 77, 152 |
| One message to 30,000 subscribers | 1.36, 1.32, 1.86 | 1.42, 1.36, 1.46 | 281, 289, 426 | 301, 293, 313 |
| An MQTT subscriber of 50,000 readings/s | 3.63, 3.49, 3.89 | 3.96, 4.30, 4.58 | 228, 383, 516 | 303, 545, 2,523 |

The third broadcast run is worse than any of the release's. It had 1.4% of steal time, and the other five at most 0.5%.

## A flood on one key

A producer may write 200,000 small compressed records per second. With a subscription under their key, routing fell behind ([entry 47](47-flood-pacing.md)).
Implied keys would have made that the normal case. There were three causes:

- Each reply parsed the batch from its start. `RecordReader` now skips earlier records by their lengths.
- Any other compressed batch evicted the decompressed one. Large entries now have their own reader.
- Each record was decoded and sent although it had no effect. The receiver now excludes such a topic.

An exclusion needs no agreement between the two ends. The receiver knows what its poll excluded, and discards the reply if one of those topics has
become needed. Backpressure from routing to the producer was rejected, because one slow session node would then stall the readings.

`compressed-batches` now includes an offline subscriber. One run each, with 2,000 devices and 5,000 readings/s on the 8-vCPU machine:

| Brokers | Flood | Command p99 | Maximum |
|---|---|---|---|
| ea36594 | One topic | 545 ms | 49 s |
| 0aef1c6 | One topic | 74 ms | 287 ms |
| Shortly before 6dd8710, with four shard loops | 5,000 subtopics in rotation, which no exclusion catches; a modified generator | 36 ms | 157 ms |
| 6dd8710 | One topic, at scale 10 | 36 ms | 123 ms |

We had estimated 400 ms per batch without exclusions, and built them for that reason. The third row shows that routing keeps up with this producer without them.
They remain because they cut the transferred records from 100,002 to under 10,000 in `RoutingByKeyTest`. A faster flood of uncompressed records on ever different topics was not measured, and could still outrun routing.
A topic with two subscribers in one session shard is not excluded, because its records go to a queue.

The simulator missed this fault because its tasks take no time, and its batches are small. The new tests count records instead. Its filter sizes
of 64 and 1,024 bits now also lower the threshold for implied keys to zero and one, so that its few devices reach that code.

## Tests

| Test | On the old code |
|---|---|
| `RoutingCostTest`, seven sizes | 5,400 records sent for 1,800 commands on 3 nodes, and 496,431 for 30,000 on 50 |
| `RoutingByKeyTest.shouldNotQueueACommandBehindAFloodThatFillsNoInbox` | 100,002 records were sent up to the command |
| `DeliveryCostTest`, idle channels | 729,870 batches in 10 s |
| `DeliveryCostTest`, acknowledgments | 206 frames |

These tests were written after the change, and then run against its parent. With both the second check of exclusions and the added keys of a registration
removed, three other cases of `RoutingByKeyTest` fail.

## The checker of a subscription's start

Since 279f384 the simulator accepted any early message from a shard that a barrier had skipped. P3 allows only those whose commit could not have been
announced. `AnnouncementModel` now samples the replicas' commit offsets and the network, and does not read the product's own record of announcements.
After 7 s of unbroken contact with an in-sync replica, a node must know what that replica knew 1.5 s earlier.

Seeds 7,501,000 to 7,501,399 pass, with one permitted early delivery. A mutant that keeps only its first announcement and polls no follower
fails seeds 7,501,165 and 7,501,315. So random seeds reach this code rarely, and `UnavailableSourceTest` remains its main test.

That commit also changed eleven cases of `UnavailableSourceTest` to expect earlier messages. In each, no replica is readable and the message was committed after the
last announcement, so P3 permits it, and each still asserts an exact sequence. But four of them, `shouldKeepStartOfEachFilterAcrossFailovers`, lost their
purpose: both filters now start at the same offset. `shouldKeepDifferentStartsOfTwoFiltersAcrossFailovers` has an announcement between the two.
