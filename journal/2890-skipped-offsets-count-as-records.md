# The offsets that a restore skips counted as records

**Found by** a model that followed the manual. With 3 records stored, `onelog stream list` showed 723,107,905,729, and health warned of `retention_held` for a group that had read everything.

**Cause.** Every count subtracted two offsets.

**Fix.** The rule is that skipped offsets are not records, and `SkippedOffsets` implements it once, from the stream's `OffsetGap`s and the log's epoch history.
The formats were fixed, so a leader adds the skipped offsets to the position in `RetentionHold` and `UnreadPosition`, whose receivers subtract.
What retention deletes is unchanged.

**What needs a new format.** `ReplicaReport` lacks the start of a gap, so the HTTP API takes it from a local replica, and otherwise answers null.
The controller counts a removed group's records from one `ShardRange`, which can leave out a gap only at its end.
A search for the gap with `Query.ReadRecords` was rejected without a trial: it takes about 35 reads per shard.
The offsets that `LostOffsetSearch` skips are recorded nowhere, and still count.

**Tests.** `SkippedOffsetsTest`, `RestoredCountsTest`, `ClusterSnapshotTest`, `RestoreIT`.
