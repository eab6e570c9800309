# Commands in flight at their stream's deletion had no event

**Found by** a model tester, on three nodes 20 ms apart. Over four deletions of `commands`, 26 of 1,839 acknowledged commands reached no device, and no event covered them.

**Rule** ([2500](2500-every-command-has-one-outcome.md)). Whatever ends a command's way to a subscriber logs its outcome, or a gap, in the same entry.

**Cause.** A session shard drops a deleted stream's cursors, and reports nothing for the records beyond them.

**Test.** `FinalOutcomeTest.shouldReportGapForUnroutedCommandsOfDeletedStream`.
