# A damaged pass result cost all compacted records, and readers hung

**Found by** the tester of the operator's tools (a model), after [journal 1420](1420-accept-loss-drops-compacted-records.md). The last copy had one inverted bit in a `PASS_RESULT` entry.
After `accept-loss`, 0 of 5,000 keys remained and consumers hung. A damaged `LOG_START` entry caused the hang alone.

**Causes.**

- The originals were deleted once any snapshot covered them, even one from before the result. That entry was then the only reference to the chunks.
- Without its `LOG_START` entry, the rebuilt state had a log start below the first segment, so `isStateCurrent` stayed false.

**Fix.**

- A compacted shard deletes segments only below the log start in its stored snapshot, and requests a snapshot when that keeps one.
- A rebuild that has skipped entries of such a shard ignores the `LOG_START` entries after that snapshot. Readers get the originals until the next pass.
- A rebuilt state's log start is at least the first segment's offset.

**Cost.** Up to one more snapshot per deletion, and the originals stay for one more retention check (5 s). After an accepted loss, superseded records can reappear until the next pass.
If the snapshot and the result are both unreadable on the last copy, nothing refers to the chunks, and `accept-loss` gives them up.

**Test.** `DamagedCompactionPassTest`: `shouldKeepCompactedRecordsWithoutPassResult`, `shouldServeOriginalsWithoutPassResultBeforeTheirDeletion` and `shouldServeRecordsWithoutLogStartEntry`.

**Open** as `lost-pass-result-drops-compacted-records`, if both are unreadable. No fix was attempted: time ran out. `shouldKeepCompactedRecordsWithoutPassResultAndSnapshot` is expected to fail.
