# Rows about producers, transactions and groups that needed no change, or stay open

A model checked each row against the code. Unless a test or a measurement is named, the evidence is by reading.

## Already fixed

| Row | Evidence |
|---|---|
| `partial-abort` | [3351](3351-partial-abort.md) |
| A partition changes hands while its former owner's TxnOffsetCommit is held; a known member sends generation -1 | [3002](3002-replaced-member-commits-offsets.md), `MemberFenceTest` |
| A seal discards the table of transactions; a staged rewind holds no retention | [3007](3007-transaction-state-gaps.md) |
| A delayed TxnOffsetCommit of an aborted transaction | [3010](3010-late-offsets-on-open-connection.md), [3510](3510-resumed-node-stages-aborted-offsets.md) |
| KafkaJS's EndTxn after its coordinator has moved | [3006](3006-kafkajs-commit-refused.md) |
| `FirstSequenceGate` takes a forwarder's resend for a retry | [3064](3064-forwarded-resend-is-no-retry.md) |
| One unavailable shard fills `HeldBytes` | `HeldBytesTest.shouldLeaveSpaceBesideUnavailableShards` |
| `unsettled-group-leads` | [2060](2060-save-before-answering.md) omits the nameless topic id that made a pattern consumer throw (`shouldNotGiveJavaClientEmptyNameForDeletedTopicId`), and saves a silent member's deadline. What remains of the stalls, and of a static member's wait for its lost leave, is `failover-extends-member-timeout`. |

## No bug, or none that a broker can prevent

| Row | Evidence |
|---|---|
| `forgotten-producer-retry-duplicated` | P3 states the 7 days, and no memory holds every producer for ever. A forgotten producer's retry equals its next batch. Refusing a sequence above 0 would not help: a client resends that batch in a new epoch, or stops although it has repeated nothing. |
| A transactional producer is forgotten after an hour | That needs its transaction to have ended, after which it has nothing to retry. The coordinator fences its old epochs, and its next batch passes `FirstSequenceGate` after one retry. No answer changes, so the row is removed, and P3 states the hour. |
| `recreated-topic-position-outside-group` | A stale fetch equals a new program's seek ([586](586-undecidable-kafka-requests.md)). Continuing every topic's offsets would end the only way to start at 0, which an import of offsets needs ([649](649-offsets-above-deleted-topic.md)). P4 does not promise it. |
| `young-group-loses-offsets` | P4 promises only that an established group stays. Others last 7 days, as in Kafka, and their unread records are reported. Otherwise each console consumer would hold retention until the disks are full. |
| `kafkajs-retry-drops-records` | Forwarding cannot end it. After a kill, the request that is never sent is for the dead node's partition, and the node that has answered saw only its own ([586](586-undecidable-kafka-requests.md)). |
| `default-partitioner-reorders` | The producer names the partition, and the response gives an offset in it, so a broker cannot move a record. Refusing other partitioners would refuse kcat's default. Batches without idempotence that take two nodes name no producer by which to order them. |
| `restarted-consumer-needs-quorum` | A survivor cannot tell itself from a cut-off node, which would assign partitions twice and return offsets below acknowledged ones ([366](366-open-read-bugs.md)). P5 excludes joins. |
| `recreated-topic-delete-refused` | The refusal is the only question that a proxy does not answer for a client that has gone ([860](860-late-deletion-of-newer-topic.md)). A probe in its place would delete the newer topic. The repeated call succeeds. |
| Retries of transactions have no bound | A connection has one such request, whose retries last 3 s and now [end with it](3773-late-init-fences-producer.md). Checks are bounded by their held batches, and markers by the open transactions' partitions. Their CPU time was not measured. |

## A producer's clock that is ahead

Counting retention from the append alone is a change of two lines, and was built. It was dropped, because it deletes a record before its timestamp is `retention.ms` old, which
[1720](1720-size-limit-expires-compacted-records.md) fixed as a loss. A clock that is ahead equals a deliberate future timestamp, which `CreateTime` asks to honor. P8 promises more, so it stays an open bug, with an expected failure in `EntryTest`.

## `deleted-original-lacks-offset`

It stays open. An idle producer is 32 bytes without a batch's boundaries or fingerprint. Its end offset would give the last batch's offset, but only if the retry has that batch's records, and a wrong offset is worse than none.
Any of the four batches before it needs the log. [2081](2081-one-rule-for-producers.md) rejected rows with whole batches, since a full table refuses producers for days.

## `stream-deletion-rewrites-all-groups`

It stays open. With the limit of 10,000 groups, each with 48 offsets, the entry took 25 to 54 ms of CPU time and the groups' deltas 43 to 81 ms, in four rounds on shared cores.
Removing the offsets in later entries would not suffice: subscriptions are by name, and must change before that name returns. Every group command, and every reader of the image, would have to treat a group that still awaits the deletion. That was not built.

## Not reproduced

A marker search holds a permit for cold reads, and goes on after its reader has gone. Forwarded responses are decoded on the main loop. Both can only delay other readers.
