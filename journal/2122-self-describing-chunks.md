# A compacted chunk describes itself

**Problem.** Only a pass's result and the snapshot listed its chunks. If a last copy lost both, `accept-loss` gave up all compacted records, although they were intact.

**Rule.** The loss of one entry loses only the records in that entry. Each chunk's entry names its pass, the pass's range and its own end offset.
The result only ends the pass, so the entries that staged the list of chunks are no longer written.

The log start advances only after a result that covers it. If a replay finds none, it serves the oldest pass whose chunks cover most of the offsets below the log start.
An aborted pass is as good as a completed one there, because it removes only what later records in the log supersede, or what had expired.

**Rejected.** An ordinal and a flag for the last chunk. The last chunk lies next to the result, so one bad sector takes both.

**A second case.** Recovery at the end of the replay is too late if a later pass has ended under a retention hold: its result discards the chunks
that are still served. So the end of a pass recovers them too. `DamagedCompactionPassTest` has both cases.

The random simulator never accepts a loss, so it has no checker for this rule. The change adds 165 lines of production code and deletes 57.
