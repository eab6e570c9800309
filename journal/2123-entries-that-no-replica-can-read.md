# Entries that no replica can read

**Problem.** Consumers and new replicas stopped at entries that were damaged on all replicas. Health reported nothing, and `accept-loss` acted only on a shard with one intact member.

**Rule.** A repair that finds no copy of committed entries is reported until they are readable, deleted or given up. Only an operator gives them up, and only those that were listed.

Each replica keeps its spans in memory, and probes their start and both neighbors periodically. A report therefore ends when a holder returns or a read error passes.
After a restart, a reader or the scrubber finds the span again. A serving leader has its whole state, so it stores a later snapshot and then writes
the `LOST` entries of a last copy. Followers get them as an ordinary repair.

| Rejected | Why |
|---|---|
| A new election with skipped epochs, as for a last copy | Sessions, producers and groups take that for lost commits, although no state is lost. |
| Spans in the controller | A failing disk would write to the consensus log, and each report would still need a probe to end. |
| Node ids alone select the spans | The same ids also end the waits for those nodes, which loses other data. |

`UnreadableEntriesIT` damages one record on three real nodes, and requires that exactly its offset is skipped. `ScrubTest` requires that nothing is given up
while an unnamed dead replica may hold it. The simulator damages one disk at a time, so it checks only that no report outlasts the faults.
The change adds about 640 lines of production code, and deletes 16.
