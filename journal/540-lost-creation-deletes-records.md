# Nodes deleted a stream whose creation the controller had lost

**Found by** the author of [the fix of reused stream ids](129-accept-loss-reuses-stream-ids.md) (a model), who recorded it as that fix's cost.

**Cause.** An id below the next stream id that names no stream counted as deleted, and the skipped ids are such ids.

**Fix.** The metadata lists the skipped ranges. A node keeps their logs for `onelog log export`, and warns once per boot. It stays in service:
in a cluster of three, marking the holders as diverged would isolate every node.

**Test.** `LostCommitTest.shouldKeepLogsOfStreamWhoseCreationIsLost` fails without the fix.

**Cost.** The logs use their space until the node's data directory is emptied.
