# Transactions in a stream shard

## Problem

A shard had one visibility rule: committed means visible. Transactions add records that are replicated but undecided, and others that must never be shown.
Kafka's own design has known weaknesses here: a late Produce or marker can open or end the wrong transaction, and the index of aborted transactions is a file
per segment, which tiering must carry along. The options below were compared on paper, and only the chosen ones were built.

## Which transaction a message belongs to

| Option | Verdict |
|---|---|
| Kafka's verification guard in memory, and the coordinator epoch in markers | The guard is unsaved state. In the older protocol a repeated marker of the same coordinator still ends the producer's next transaction. |
| A number per transaction, logged with the first batch and with the marker | **Chosen.** A late marker and a stale confirmation are both recognized from the log. The coordinator needs no leadership round for a positive answer. |

The shard also logs the transactional id, so it can ask again about a transaction that stays open. That ends the transactions that a restore or an accepted loss leaves behind.
It could also hide a hanging transaction from the simulator, so the checker treats each such abort as a violation.

## The last stable offset

A transaction's first batch starts a new entry. That costs at most one entry header per transaction and shard, in the same group commit, and no reader has to cut an entry.
The state reflects the uncommitted end of the log, so an ended transaction stays in a short list until its marker is committed.

## Aborted ranges

| Option | Verdict |
|---|---|
| All ranges above the log start, in the snapshot | Unbounded with long retention in the object store |
| Pages of ranges in log entries, with references in the snapshot | Still grows, if a thousand times slower. The loss of one page would make a long range of intact records undecidable. |
| Rewrite aborted batches as empty ones for Kafka consumers too | KafkaJS does not advance over an empty batch. Kept for internal readers only. |
| The last 1,024 ranges, and reading ahead to the marker for older batches | **Chosen.** Strictly bounded, and the same path repairs a lost snapshot. A replay of that older part reads it up to twice, and a single lookup reads the length of one transaction. |

A response lists the aborted transactions of the batches that it holds, so it does not depend on where a transaction began. A response ends at the placeholder of an accepted loss:
if that was an abort marker, a consumer would otherwise discard the producer's next transaction too.

## Devices

| Option | Verdict |
|---|---|
| Sources read up to the last stable offset | Correct, and the first version. One open transaction stopped all commands of its shard for up to 15 minutes. |
| Give each matching session its own cursor at the undecided record | A broadcast would need a cursor for each of millions of sessions |
| Route the record as a reference, and wait at dispatch | **Chosen.** Inboxes, queues and cursors do not change. The message travels without its payload, so no cache can deliver it by mistake. It costs one more read per transactional command, and holds back the session's other streams too. |

### A wrong guess

Outcome events seemed safe, because the forwarder reads the record of any event that has no stored details. The simulator showed `no_subscriber` events about aborted records in 3% of its seeds:
compaction had deleted the record before that read. Letting events hold retention was rejected, because a full disk stops the event stream, and the hold would then prevent the remedy.
Such an event now becomes a gap. The first fix was in the log scan, and had no effect, although the failing seed passed: the leader's reader of retained messages answers for all deleted offsets.

## Memory

Flink takes a new producer id per checkpoint. At one checkpoint in 10 s with 8 subtasks, seven days are 480,000 ids, or 63 MB in each shard. A producer between transactions has nothing to retry,
so a shard that lacks memory forgets it after an hour.

## Not done

`mqtt.retain` is refused in a transaction. The retained table applies records in offset order at their commit, and logs what each replaces. A record that takes effect later would break both.
An event about an undecided record holds back the later events of its session shard.

## Planted faults

| Fault | Caught as |
|---|---|
| Some aborted ranges are not listed | aborted read, by the device |
| A session's source sends the payload of an undecided record | aborted read, by the device |
| Compaction reads without isolation | aborted read, by the HTTP API |
| One shard turns some commit markers into aborts | torn transaction |
| All shards do | lost commit |
| A batch is appended although no transaction includes the shard | hanging transaction |
| The search for markers takes each for an abort | lost commit, in the scenario of accepted losses |
| A response continues past a placeholder | Not caught in 30 seeds |
| A shard confirms a marker before its commit | Not caught in 15 seeds with 1,133 commits: a crash must fall within that millisecond |

[Entry 2761](2761-planted-faults-of-transactions.md) has the scenarios that now catch these two.
