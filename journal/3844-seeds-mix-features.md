# Random seeds mix splits, deletions, restores, settings, transactions, moves and sites

**Problem.** Testers found about 80 bugs where features meet, and no seed had. Splits and stream restores ran only in focused scenarios, each alone, and no client ever used a restored cluster.

**Design.** Half of the random seeds add `SensorWorkload`: devices, subscribers or a transactional producer, and a group, on one stream. Its operator splits, reconfigures, deletes and restores that stream just before and after faults, in every phase.
`RestorePhase` starts such a change up to 4 s before it copies the store. It then audits the restored stream, and brings the clients back with their sessions, packet ids and group. Upgrades start at version 3, 4 or 5.

| Option | Verdict |
|---|---|
| Split `readings` and `commands` | Not built. Most checkers assume fixed partitions, and Kafka producers with subscribers forbid a split. |
| Changes as a kind of `Fault` | Not built. Only some seeds enable each kind, and only one phase draws from them. |
| **Changes at the start of a burst** | Chosen. A burst precedes nearly every fault. |

## Overlaps

Of the seeds 0 to 999, those that used both features within 3 s. Before: 150 seeds without `SensorWorkload`, scaled to 1,000. A restore is that of a stream, or the copy for that of a cluster. Sites means three.

| Before → after | move | restore | settings | sites | split | transaction | upgrade |
|---|---|---|---|---|---|---|---|
| deletion | 280 → 288 | 30 → 75 | 250 → 333 | 70 → 112 | 0 → 95 | 170 → 216 | 90 → 85 |
| move |  | 70 → 83 | 340 → 448 | 220 → 199 | 0 → 156 | 310 → 325 | 90 → 90 |
| restore |  |  | 50 → 108 | 40 → 49 | 0 → 33 | 50 → 96 | 0 → 10 |
| settings |  |  |  | 190 → 206 | 0 → 213 | 390 → 436 | 130 → 167 |
| sites |  |  |  |  | 0 → 70 | 110 → 109 | 70 → 51 |
| split |  |  |  |  |  | 0 → 156 | 0 → 45 |
| transaction |  |  |  |  |  |  | 100 → 102 |

## Each rule's check, and a fault that it finds

The counts are failed seeds of those that ran, in the focused scenarios `stream-changes` and `site-move` unless named. A run stopped at its second failure.

| Rule | Check | Planted fault or reverted fix | Failed |
|---|---|---|---|
| A restore is one history up to its time | `StreamAudit` | The printed time is 1.5 s late | 2 of 4 |
| | `RestoredSensors` | No confirmation of lost packet ids | 2 of 23 |
| | Any publish after a stream's restore | Writers keep their sequences | 3 of 3 |
| | | A cut's open transactions are aborted; no hand-off is repeated | **0 of 60 each** |
| A group waits only for records, and keeps each key's order | `KeyOrderConsumer` | A reset stores no waiting offset | 2 of 9 |
| | | The wait ignores where the parent's records end | 1 of 60 |
| A response has a shape that Kafka sends | `FetchShapeCheck`, on every Fetch | An unlisted abort marker; a lone empty batch in version 10 | 2 of 9; 2 of 7 |
| Elections and moves know sites | `SiteMovePhase` | Elections count nodes; a drain ignores a dead node | 3 of 8; 2 of 5 |
| One true outcome | `SensorOutcomeChecker` | Added shards are not reported | 2 of 12 |
| Memory is charged by the state alone | `MemoryChecker`, in `retained-will` | A will's release leaves its topic's bytes | 3 of 7 |
| | | A tombstone's pending bytes are not released | **0 of 40** |

The drain's fault passed 16 seeds while its destination crashed after the drain had begun, because all moves were planned by then.
The simulator has no heap, so it cannot see an allocation that is never charged. `HeapSharesIT` does. Packet ids are not compared: their layout depends on the order of releases, and a restart only shrinks it.

**Found.** [Three bugs of a child after a gap](3841-child-that-starts-after-a-gap.md), [a restored shard without a leader](3842-restored-shard-has-one-vote.md), [uploads that stopped for ever](3846-deposed-backup-keeps-its-slot.md), and [an endless search](3847-endless-search-in-deleted-stream.md).

**Two first rules were too strict.** A producer rightly gets `OUT_OF_ORDER_SEQUENCE_NUMBER` from a stream that returns without its last batches. And a restore without a cut can repeat the hand-off of a child whose backup began before it,
so a retained message can be older than its topic's last record, though not than the reported time.

**Cost.** A seed has 15% more events, and takes about 4 CPU-seconds as before: `BackupChecker` had spent 14% of the time in listing the same keys at every poll.

**Not mixed.** A cluster is restored only from the newest version's backups, and a restored cluster has faults only while it loads. Accepted losses stay in focused scenarios.
