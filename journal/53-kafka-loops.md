# 53: The Kafka front end on several loops

## The problem

The front end called replicas directly, so it could not work with replicas on shard loops. It validated batches of up to
16 MiB on the loop that also ran replication. Each of five groups visited every cached entry twice, every 20 ms, and every
request was decoded twice.

## The structure

I/O loops own the connections, Produce and Fetch. All other APIs run on the main loop, and only shard loops touch replicas.
The alternatives below were reasoned about and not built, unless they name a commit.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Where guards run | On the loop of their handler | On the I/O loop, a guard could pass a topic id as unknown that the handler's newer image knows. |
| How records cross loops | As an immutable copy | A pin of the write-ahead log's ring across loops would let a slow I/O loop delay syncs. |
| How `max_bytes` is shared | In proportion to each loop's partitions | The whole limit for each loop would read a replay several times over. |
| Where batches are validated | By a validator with a small limit on the loop, then by larger ones on worker threads | A size alone does not predict the cost of a compressed batch. |
| Pacing of expensive batches | One queue per node | A queue per I/O loop (5d39c23) doubled their rate. `ExpensiveRequestTest` showed offset 6 for the expected 3. |

The I/O loop can now outrun the shard loops and the reverse, so each direction has a bound of 16 MiB.

Beside `--interference compressed-batches` (`dense`, 10,000/s, 8 vCPUs, one run), the command p99 was 50 ms with no election.
The release had 4,522 ms and 448 shard elections, but it also lacks the pacing of entries 41 and 47. The worker threads' own
share of that gain was not measured.

## Cheaper fetches

Figures are percentages of the brokers' CPU samples in one 20 s profile each, on one 8-vCPU machine that also ran the generator.
Total CPU per reading differed by less than the noise between these builds, so the changes were kept for their profile shares.

| `stream`, 200,000/s | Reading on shard loops | Parsing and validation | Writing responses | us per reading |
|---|---|---|---|---|
| Fixed 20 ms pacing, one copy per group | 4.5 | 6.9 | 5.8 | 14.5 |
| Aligned 17 ms pacing, a shared copy, and one decoding | 2.7 | 5.6 | 3.3 | 13.8 |
| The same, with the interval from the rate | 1.9 | 5.8 | 4.8 | 14.2 |

| `dense` | Build | Reading | Parsing | Writing |
|---|---|---|---|---|
| 60,000/s (overloaded) | Before | 1.2 | 1.6 | 1.0 |
| | Aligned and shared | 1.0 | 1.4 | 0.8 |
| | With the interval from the rate | 0.6 | 1.4 | 0.7 |
| 30,000/s, 48 shards | Before | 1.5 | 2.0 | 0.7 |
| | da1f956 | 0.4 | 1.3 | 0.5 |
| 30,000/s, 360 shards (outside the gates) | Before | 4.6 | 2.4 | 1.1 |
| | da1f956 | 1.3 | 1.4 | 0.8 |

A whole node still costs 21% more with 360 shards than with 48, of which these three columns explain about 2 points.
The price of longer pacing is a publish-to-consumer p99 of 45 ms instead of 30 in `stream`.

Two ideas were not built. Incremental fetch sessions save nothing when every partition has records in every response; they would
help a quiet topic with many partitions. Sending from pooled direct buffers would save the copy to the output buffer, 2.6% of `stream`.

## T4 is missed

These are single runs of 8 s after 26 s of warm-up, on a quiet 32-vCPU machine. Compilation still took about 0.15 cores.

| `stream`, 200,000/s | Cores | Acknowledgment p99, ms | Entries/s | Replication frames/s | Syncs/s |
|---|---|---|---|---|---|
| The release | 1.94 | 11.9 | 15,667 | 2,376 | 2,820 |
| da1f956, whose rounds are 1.25 ms apart | 2.35 | 11.1 | 23,436 | 11,960 | 2,575 |
| with rounds 7 ms apart | 1.65 | 17.0 | 6,850 | 3,427 | 655 |
| the same without shard loops, and with one I/O loop | 1.60 | 17.5 | 6,856 | 856 | 474 |

The guess that fetches dominate `stream` was wrong: the number of commit rounds does. Producers' batches took the prompt flush
that commands need, whatever their rate. Even with 7 ms rounds, the target of 1.15 cores is far away.

A busy node now defers the flush of a shard that receives over 0.5 MB/s from producers by up to 7 ms (`ProduceRate`). At 150,000/s on
8 vCPUs, one run each, that build took 2.07 cores where da1f956 took 2.89. Entries fell from 17,546 to 7,544 per second and syncs from
2,353 to 1,094, with a p99 of 28 ms instead of 30. The builds also differ by unrelated commits. A producer that is limited by its five
requests in flight should lose throughput to the delay, which was not measured.

At 600,000/s, da1f956 acknowledged 598,814/s on 6.1 cores with a clean audit, but missed the gates: the acknowledgment p99 was
141 ms, with syncs of 11 ms on average, and consumers were 6 s behind. Why they fell behind was not established.

## A redirect that hung librdkafka

`KafkaWithoutQuorumIT` failed at times, because `kcat -e` never ended after the quorum had returned. The first suspects, the
confirmation of log ends and the shared cluster connections, were wrong. A script repeated the scenario with kcat's debug log.

An isolated node named another node in exactly one Metadata response. librdkafka 2.0.2 pipelines such requests, so it saw the leader
change and change back within a millisecond. It moved the partition, took the new node for a preferred replica, and ignored later
responses. A redirect now lasts 100 ms. Before, 2 of 11 rounds hung; afterwards, none of 28.
`ReadsWithoutQuorumTest.shouldSendExhaustedConsumerToAnotherNodeBriefly` failed on the old code with the survivor as the leader
of the second response. The simulator missed this because the race is inside the client.
