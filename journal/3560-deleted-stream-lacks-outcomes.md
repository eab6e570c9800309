# Commands in flight at their stream's deletion had no event

**Found by** a model tester, on three nodes 20 ms apart. Over four deletions of `commands`, 26 of 1,839 acknowledged commands reached no device, and no event covered them.

**Rule** ([2500](2500-every-command-has-one-outcome.md)). Whatever ends a command's way to a subscriber logs its outcome, or a gap, in the same entry.

**Cause.** A session shard drops a deleted stream's cursors, and reports nothing for the records beyond them.

**Attempt, in d88beab0, and undone.** `DiscardRecorder` counted a gap in the entry that drops those cursors, or that stops the stream's outcomes if that comes first. It needed no format.

**Rejected**, by reasoning:

| Option | Why not |
|---|---|
| A range without an end | A stream that is created again continues the offsets, so the range would report its commands as `dropped`. |
| A range up to the sealed shard's end | Only the controller learns that end, later, and never for a lost shard. It needs a new format. A range for any client could also precede another session shard's `delivered`. |
| Counting canceled reservations | A reserved record may not be committed, and a command for an offline device has no reservation. |

**Why it was undone.** Each deletion gave one gap per session shard, and raised `onelog_session_events_lost_total`, even if no command was in flight. A gap counted 1, and not the commands, so the tester's script still failed:
27 of 2,123 commands were not received, with 12 gaps (four deletions, three session shards) and 2 `dropped`. Its control lost none, and had 12 gaps too. That made every deletion report a loss.

**Open.** A right count needs the sealed shards' ends in the metadata image, and so a new cluster version. A session shard that has no leader during a stream's whole life has no cursors to drop. `FinalOutcomeTest` has the expected failure.
