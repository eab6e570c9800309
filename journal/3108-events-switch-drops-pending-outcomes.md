# Switching outcomes off and on lost those of waiting commands

**Found by** a model tester. Ten commands that were routed and delivered with events on had no outcome or gap.

**Cause.** Switching off removed the `ReportedStream`, and a delivery's end consulted the start offsets of the new one.

**Fix.** `PauseOutcomes` and `ResumeOutcomes` log the offsets between which nothing is reported. The pause follows a barrier, so that every earlier record keeps its outcome.
A paused stream stays in the state: removing it once no reference is left would race with the leases and queries of other shards.

**Cost.** Two operations of cluster version 4. Each session shard keeps the offsets of a stream's last 64 pauses.

**Test.** `FinalOutcomeTest.shouldReportCommandsBySettingAtTheirRouting`.
