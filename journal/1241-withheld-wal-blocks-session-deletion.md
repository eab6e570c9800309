# Sessions could not be deleted although over a third of the WAL was free

**Found by** a developer (a model), while writing a test for the cost of [journal 1043](1043-removals-fill-wal.md).

**Symptom.** With a full disk, a store reported `RETENTION_ONLY`, which refuses the deletion of sessions, long before its WAL was down to a sixteenth.

**Cause.** The threshold did not count the bytes that a running checkpoint withholds to pace writes. A checkpoint that waits for space never releases them.

**Fix.** The threshold uses the WAL's real free space. Other writes still stop at the paced limit, so removals alone get the withheld part.

**Test.** `ReserveFileTest.shouldLeaveWithheldWalSpaceToRemovals`.

**Still open** as `full-wal-blocks-session-deletion`, with `RetentionTest.shouldAcceptRemovalAfterRemovalsHaveFilledWal`. Every removal takes WAL space that only a checkpoint frees,
so some removal must be the first that is refused. A further reserve for an operator's deletions would only move that limit, and was not tried.
