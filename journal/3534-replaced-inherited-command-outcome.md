# Two outcomes of moved retained commands still named no record

**Found by** the fix in [3111](3111-split-changes-retained-outcome-position.md), which left both cases open.

**Rule.** An outcome names its record, or says that the position is unknown.

| Case | Cause | Fix |
|---|---|---|
| The command is replaced between a SUBSCRIBE and its scan | The scan returns a reference from the log, without the origin | An inherited message is below the log start, so its replacement always logs a copy. The scan reads the origin there, which needs no format and covers stored logs. |
| The split preceded cluster version 4 | No origin was stored | `shard` and `offset` are -1. Null would break programs that compute with them, such as `examples/dispatch.py`. |

A first attempt tested for a group's reserved offsets, which exclude 0, and so missed each child's first message.

**Cost.** Such a scan reads one entry of copies for each page.

**Tests.** Both cases of `SplitOutcomeTest` failed before the fix.
