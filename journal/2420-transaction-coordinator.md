# The transaction coordinator

**Problem.** Kafka Streams with `exactly_once_v2`, Flink's sink and Connect's exactly-once sources stopped at FindCoordinator. A reading was stored once, but could not be billed once.

The options below were reasoned, not built, unless a number is given. The transitions were compared with Kafka's `TransactionCoordinator.scala`.

| Question | Options | Choice |
|---|---|---|
| Where the state lives | The controller: one batch in flight per node and lane, and every change goes to every node. Shards of an internal stream. | Shards. They inherit failover, repair and placement. |
| When the shards exist | At the upgrade, or at the first FindCoordinator. | On demand, so a cluster without transactions has no replica and no timer for them. |
| Who serves a request | Only the leader, as in Kafka, plus a second path for site ports. Any node, through one internal message. | Any node. One path serves sites, the HTTP API and failovers. |
| Where staged offsets live | In the coordinator's row: one controller commit per transaction instead of two. But Java consumers always send `require_stable`, so every OffsetFetch would depend on all coordinator shards, and the generation could change between its check and the staging. | In the controller, which checks the generation in the same entry. |
| A late staging after the transaction's end | Remember each producer's last number in the group, which is unbounded. Send both commands from the coordinator, fenced by its leader epoch. | The latter. The controller already owns that epoch. |
| The next transaction while markers are pending | `CONCURRENT_TRANSACTIONS`, which costs the client a backoff. Hold the request. | Hold it for up to 1 s. |
| Memory | A new share of the heap. The unassigned tenth must remain. | 1%, taken from `kafka_buffers`, which holds nothing durable. |

## A late EndTxn

Before KIP-890 an EndTxn does not name its transaction. In Kafka a paused coordinator refuses the requests in its sockets when it resumes, because it is deposed.
A node that forwards would deliver them, and a late commit would end the producer's next transaction halfway. So forwarding needed a rule that Kafka lacks.

Waiting for the client's close, as `AbandonedRequestCheck` does, rests on a time window. Instead the connection carries the number of the transaction that it has last seen.
A request without it gets a retriable error, and the retry proves that the client was alive after the transaction began. Flink's recovery is never asked, because each of its transactions has its own epoch.

## What went wrong

- A second Connect worker did not start within 60 s while the first was frozen. It reads the offsets topic to its uncommitted end, and so waits for the frozen worker's transaction,
  whose default timeout is 60 s. The test sets `producer.transaction.timeout.ms`.
- Flink's `POOLING` strategy also needs DescribeProducers.
- After an accepted loss on a coordinator shard, an id's epoch can be below the one that partitions remember. A new producer id at each InitProducerId would cure that,
  but Flink finds its lingering transactions by their epochs, and clients expect a stable id. It remains open, and the manual gives the remedy.

## Cost

With 20,000 records/s on a machine with a load average near 90, three nodes used 0.85 cores: 0.43 on the loops, 0.22 for the compilers, 0.09 for the write-ahead log and about 0.1 for Raft.
A profile of 89 samples showed no hot method. The one avoidable cost that the code showed was the row that completes a transaction: it had a commit round, and so three syncs, of its own.
It now joins the id's next entry, so a transaction on one partition takes two entries instead of three. Its gain in CPU was not measured by itself.

At 50,000 records/s, in three alternating pairs under the same overload, Onelog served 1.5, 1.3 and 1.3 times the records per broker CPU-second of Kafka with fsync, while it made about four times as many commits.
The goal was 2 times. The next step is a profile on a quiet machine.
