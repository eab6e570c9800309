# 2040: Message expiry starts at the append

**Problem.** Expiry counted from a Kafka record's timestamp. Kafka Streams copies its input's timestamp, so a lagging dispatcher's commands were
acknowledged and never delivered. Refusing old records instead failed their whole batch. [Journal 705](705-expired-record-stopped-streams.md) shows that a slow clock, a delay
and a backfill cannot be told apart, and the exceptions by client id and recent outage each left a bug.

**Rule.** The leader logs in each entry where the expiry of its records starts. Produce refuses no record for its age.

| Question | Chosen | Rejected, without a prototype |
|---|---|---|
| Publishes and produced batches in one entry | A flag per entry; a change of kind starts a new entry | A bit in the Kafka batch, which clients would see |
| `mqtt.expires-at` | Decoded into an interval and its start | A new field in every stored message |
| Compacted records | A table of append times per chunk | One time per chunk, which delivers older commands late |

**What failed.** A batch with an old timestamp used to get its own entry. Once such batches were merged, one test overflowed its 256 KiB write-ahead log.

**Size.** With the new entry header, 1,060 production lines were added and 776 deleted. The cost of the additional entries in a stream that mixes both protocols was not measured.

**Checks.** `CommandExpiryTest`, `CompactedAppendTimeTest`, and `AgeChecker` with `SkewedProducer`. The checker has not been run with the fix disabled, and no real Kafka Streams dispatcher was tried.
