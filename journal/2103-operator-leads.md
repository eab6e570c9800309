# Leads about the operator's commands

Four are from [entry 1450](1450-unsettled-leads-of-0.2.0.md). Two scripts had also failed once in four runs on a busy machine.

| Lead | Finding |
|---|---|
| A repeated `accept-loss` is refused once one of its nodes has recovered. | Confirmed by reading. It is now refused only if none of the nodes is lost (`DeclarationIT`). |
| A repeated `user delete` that is still pending exits with 5. | Refuted by reading: `AccessRoutes.withdrawAccess` reports a missing user only once no node is pending. |
| Health asks for the drain of a drained node. | Already fixed in d480bd0b. |
| `onelog local` does not start after `node remove`. | It failed at any node's exit. It now goes on without a removed node (`LocalRemovalIT`). |
| Health showed `voters_lagging` just after a restarted cluster had become healthy. | `VoterLagMonitor` noted that a voter had caught up only at a later sample. A commit in between made the voter lag again, with no tolerance. A unit test shows that; the script's own failure did not recur. |
| A script that fills three disks found one of them not full. | It did so in 2 of 5 runs, with 513 MiB free against a limit of 512. Writes stop when two nodes are full, and the third had yet to start its checkpoint. The script's assumption was wrong. |
