# Three planted faults that the simulator missed

**Problem.** [Entry 2602](2602-open-leads.md) lists three faults of transactions that no seed caught. The checkers were right, but no seed produced the history that shows the fault.

| Planted fault | Why it was missed | Now |
|---|---|---|
| `Coordinator` replies before its commit | The crash must fall into about 1 ms | 8 of 8 seeds of `TransactionCrashScenario` fail |
| `MarkerAppender` confirms a marker before its commit | The same. The confirmation also shares its link with the marker's replication, if the coordinator's node is a follower. | 7 of 8 |
| `PartitionRead` continues past a placeholder | No read reached across a placeholder | 6 of 8 seeds of `TransactionLossScenario` fail: all that lose an abort marker |

Without a planted fault, both scenarios pass.

**The crash.** More random crashes would still rarely hit. The scenario makes the window long instead: it puts the coordinator and the partition on disjoint nodes, blocks the links from one
leader to its followers, runs one step, and crashes that leader 400 ms later. A restart of the producer then aborts whatever the new coordinator takes for open.

**The placeholder** took three wrong guesses.

1. Half of the seeds now lose an abort marker, instead of a fifth. Nothing was caught: a repair splits the segment, and a read ends with its segment.
2. So the scenario also reads from a replica that was erased and rebuilt. Nothing was caught: the placeholder was in the tail cache, and its predecessors on the disk.
3. After a checkpoint, still nothing. With the simulator's small `bulk_write_bytes`, each copied chunk became a segment. With 16 KiB the replica has one segment, and the fault shows.

The second step found [a real bug](2762-snapshot-before-copied-placeholder.md).
