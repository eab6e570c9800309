# Outcomes and presence through an outbox

**Problem.** A delivered command, an expired one and one to an unknown device all ended as "0 pending". The session log could not tell them apart:
`CompleteDelivery` had no reason, and three operations removed messages without naming them.

**Rule.** An event is in the entry of the change that it reports, and reaches its stream once.

| Question | Options (reasoned) | Choice |
|---|---|---|
| Where events wait | In the session log, with a hold on its truncation: no heap, but a follower that installs a snapshot loses them. In the state: bounded by memory. | In the state, encoded, in the memory that sessions leave free |
| Who creates them | Each replica in `apply`: no extra log bytes, but the log would need times, reasons and correlation data anyway. The leader. | The leader, through an observer of `OperationLog` |
| Transport | The writers' `Channel` restarts its sequence with each leader epoch. An idempotent Kafka producer needs equal batches from each leader. | One batch in flight with a sequence per event. Only committed events are sent, so no fence is needed. |
| Shards | Any count needs a position per target shard, and a gap in each. | A divisor of the session shards: one target, one position, one gap |
| Stream ids | Ordinary ids would make every cluster run the takeover of catch-all topics. Negative ones count as deleted in an older image. | Fixed ids from 2,000,000,000 |
| Topics | `$streams/NAME/...` would reach existing subscribers of `$streams/#`, and make that filter need another rule. | `$onelog/...` |
| Correlation data | In each inbox entry: memory for every pending command. Always read: an outage would need retention holds. | Copied from a cache if present, and otherwise read |

**No subscriber.** The home shard of a key knows only its own subscriptions. Asking the others whether they subscribe *now* is wrong in both directions when a
subscription starts or ends meanwhile. They log their matches of foreign keys instead. A fleet whose devices subscribe to their own ids logs none.

**A position is no acknowledgment.** `Attach` completes every entry below the gateway's position, including those that the old leader had dropped without a commit.
They would have been reported as `delivered`. Waiting for each drop's commit would delay the next command, and stop deliveries on a shard that is not writable. The gateway keeps the failures instead.

**Wrong guesses.** The simulator found these.

- A QoS 0 broadcast was first reported as `dropped` for its offline subscribers when it was routed. A later compaction turned their queue into a range, and they met the record again
  (4 of the first 450 seeds). It is now reported where it is really skipped.
- A node with an erased disk answered a batch before it knew the cluster version, and stopped.
- Session entries assumed a write-ahead log of at least 512 KiB.
- A log with a generation failed the check of its shard loop. That also affected shards that are added after a loss in the controller.

**The checkers detect** each of these removals (`scripts/simulate run 0 N`; seeds change with the scenarios).

| Removed | Failing seeds |
|---|---|
| The sequence check in `EventBatchHandler` | All of 20 |
| The gateway's failures in `Attach` | 9, 59, 63 and 67 of 80 |
| `MarkMatched` | None of 20 until the probe's `no_subscriber` was checked; then 5 and 6 of 12 |

[The cost](2783-measurements-of-features.md#events) is about 0.1 ms of CPU per command on three nodes.
