# Backups of an abandoned history shadowed all later ones

**Found** by a model tester. After a restore from copies of the directories, a later `onelog restore` could read 0 of 1,200 records, and health had been healthy.

**Cause.** The latest backup is the greatest key. Copies return to lower controller versions and leader epochs under the same owner generation, so new backups sorted below the abandoned ones,
whose ranges the collector then deleted as orphans.

**Rule.** Nobody writes a backup below a key of its own generation. A writer lists first, and then passes a barrier or confirms its leadership. A key beyond its position is then from another history,
and the cluster claims the next owner generation. Each leadership checks once, and each voter before every backup. No cut starts on a voter that has not passed the check.

| Option (reasoned) | Verdict |
|---|---|
| `onelog node restore` raises the generation | Misses copies that start without it, and clusters that the bug has already affected |
| Delete the greater keys | Leaves no complete backup until the next cut |
| Compare the node markers' incarnations | Misses a copy of a running node |

**Cost.** One listing per leadership, and two per controller backup. After a claim, uploads fail until each node's next check, within 5 s. The abandoned cut stays whole until the next one replaces it.

**Test.** `RestoreAfterChangeTest.shouldSupersedeBackupsOfHistoryThatCopiesOfDisksHaveAbandoned`.
