# One rule for Kafka producers

**Problem.** An expired producer was archived in the log ([580](580-forgotten-producer.md)). Once retention had deleted that, timestamps decided whether a batch was a retry, so valid batches
got `POLICY_VIOLATION` and some retries were stored twice. A full table gave the same final error. Batches without idempotence were refused
until their connection had retried an earlier one ([581](581-pipelined-produce-reordered.md)), although that retry may never come.

**Rule.** A batch without idempotence is judged alone, as in Kafka. A shard knows the last sequence of every idempotent producer that has written in the last
7 days of logged time. It forgets older ones only for lack of memory, and otherwise refuses new ones retriably. It never refuses a known one for memory.

**Design.** An idle producer is a row of 32 bytes. `OriginalBatchSearch` finds the offset of its retry, so shrinking is safe at any moment, and the five minutes after which it usually happens only save reads.

| Option for the rows | Bytes per row, computed | Verdict |
|---|---|---|
| `LongRowTable` with the whole last batch | 84 to 168 | It would answer the last batch's retry after retention, but a full table refuses producers for days. |
| `LongRowTable` with four columns | 48 to 96 | Rehashes and snapshots copy the whole table in one task. |
| Sorted immutable pages | 34 | Chosen |

**A trap.** Logged time advanced only with batches. A full shard that refuses everything would never have aged its producers unless one leader lasted 7 days. A refusal now logs the time.

**Migration.** Archived producers stay forgotten. A batch without a fingerprint makes its producer idle, so the log decides. An unknown first sequence becomes 0, which closes `retry-across-upgrade-refused`.

**What remains**, as in Kafka: pipelined retries without idempotence can be reordered, and a forgotten producer's retry is stored again.

**Checks.** A quarter of the simulator's seeds keep one active producer per shard, with an expiry of 1 s. With forgetting in place of shrinking, the checker P3 failed for seeds 70, 81, 105 and 106 of 150, and otherwise for none.

**Size.** Lines of production code: 698 added and 878 deleted for the rows; 16 added and 352 deleted for the batches without idempotence.
