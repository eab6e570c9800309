# Commands in flight at their stream's deletion had no event

**Found by** a model tester, on three nodes 20 ms apart. Over four deletions of `commands`, 26 of 1,839 acknowledged commands reached no device, and no event covered them.

**Rule** ([2500](2500-every-command-has-one-outcome.md)). Whatever ends a command's way to a subscriber logs its outcome, or a gap, in the same entry.

**Cause.** A session shard drops a deleted stream's cursors, and reports nothing for the records beyond them.

**Fix.** `DiscardRecorder` counts a gap in the entry that drops those cursors, or that stops the stream's outcomes if that comes first. A paused stream has none, because its pause followed a barrier. No format changes.

**Rejected**, by reasoning:

| Option | Why not |
|---|---|
| A range without an end | A stream that is created again continues the offsets, so the range would report its commands as `dropped`. |
| A range up to the sealed shard's end | Only the controller learns that end, later, and never for a lost shard. It needs a new format. A range for any client could also precede another session shard's `delivered`. |
| Counting canceled reservations | A reserved record may not be committed, and a command for an offline device has no reservation. |

**Cost.** Each deletion of a stream with outcomes gives one gap per session shard, and raises `onelog_session_events_lost_total`, even if no command was in flight.

**Open.** The gap counts 1, and not the commands (`deletion-gap-count-inexact`). So the tester's script, which adds up the counts, still fails:
27 of 2,123 commands were not received, with 12 gaps (four deletions, three session shards) and 2 `dropped`. Its control lost none, and had 12 gaps too. Counting them needs the sealed ends in the metadata image.
A session shard that never learns of a stream, because it has no leader during that stream's whole life, has no cursors to drop.

**Tests.** `FinalOutcomeTest.shouldReportGapForUnroutedCommandsOfDeletedStream`, `shouldReportGapOnceIfCursorsOutlastOutcomes` and `shouldReportNoGapForDeletedStreamWithOutcomesOff`.
Four older tests that delete a stream now expect these gaps besides their former events.
