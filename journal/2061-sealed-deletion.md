# Sealed deletion, and offsets that continue

**Problem.** The coordinator guessed whether a position belonged to a deleted topic, and was wrong in both directions. Held QoS 2 packet ids
were deleted with their stream, and any failure could lose the receipts that stood in for them.

**Rule.** A deletion seals the shards. Each reports its end, and remains without records while it holds packet ids. If a group has read the topic,
its successor starts at those ends, and a lower position counts as that base.

| Option | Verdict |
|---|---|
| A jump of 2^32 with the earliest offset at 0 | Failed in [649](649-offsets-above-deleted-topic.md). |
| A seal entry in each log before the report | Not built: a deletion would need a commit on full disks. The seal is in the metadata, which every later leader has. |
| Moving packet ids to the controller or the catch-all stream | Not built: per-device work in the controller, or a second protocol for handovers. |

**Failures on the way.** A leader whose base arrived after its epoch start never became ready, because only commits checked readiness. The
simulated client expected continued offsets after its groups had expired, and then committed such a position; both were errors of the workload.

**Checker.** Without bases, `DeletionChecker` failed seeds 1, 2, 3 and 6 of 0 to 9. Without remaining shards it failed seeds 1, 2, 3, 6 and 8.
At first it failed none, because the resent message had a topic of the catch-all stream.

**Lines** of production code, counted before formatting: 835 added and 1301 deleted.
