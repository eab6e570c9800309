# Two clients skip records by themselves

## librdkafka's batch API

**Found by** a model tester: in upgrades with splits, groups that called `consume(500, 0.3)` of librdkafka 2.0.2 missed 24 to 111 records, and groups that called `poll` missed none.

**Cause.** Before its pull request 4208, `rd_kafka_q_serve_rkmessages` stores each record's offset when it adds the record to the batch. A rebalance during the call removes the batch's records of the revoked partitions,
and the client commits the stored offsets. Its changelog for 2.0.0 lists lost messages at a rebalance as a known issue of the batch API, and that for 2.1.0 as fixed.

**Evidence.** Without Onelog, on librdkafka's mock broker, with 100 records a second and three added topics that matched the subscription (one run each):

| Version | Records | Missed by two groups with `consume` | By two with `poll` |
|---|---|---|---|
| 2.0.2 | 4,328 | 53 and 55 | 0 |
| 2.14.1 | 4,362 | 0 | 0 |

**Why the broker cannot prevent it.** A split only supplies the rebalance, without which no member would get the children. The commit names records that the client has fetched, and equals that of an application which has processed them.
The tester's runs were not repeated with a newer client.

## franz-go's abort

**Found by** a model tester: with franz-go 1.18.1, 3 groups of a transactional processor skipped input in 4 fault runs, and none did with 1.22.5.

**Cause.** By its changelog for 1.21.4, the seek that follows an abort could be undone by a concurrent offset or epoch load, such as that after a change of leader. The broker sees only a Fetch at a later offset, which any consumer may send.
