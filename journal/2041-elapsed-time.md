# 2041: Ages in elapsed time

**Problem.** An age was a difference of timestamps minus a list of gaps. After a step, a timestamp no longer identifies an instant, so the list had to
guess which node had seen which step. Four known bugs came from that.

**Rule.** Nodes share an elapsed time that no step moves, and each entry logs it. See [Clocks](../docs/internals/clocks.md).

Rejected by reasoning:

| Option | Failure |
|---|---|
| The greatest elapsed time wins | One fast monotonic clock deletes records early. |
| Each node keeps its own across a step | Restarted sources inherit the drift of the one that ran. |
| A correction after a reboot sets elapsed time back | Records from in between lie in the future. The downtime is marked as refuted instead. |
| The leader converts a gateway's timestamps | An error in elapsed time would reach billing. The entry takes the gateway's step offset instead. |
| Fold the old append ranges into segment summaries | A replica that copies entries rebuilds its summaries. The ranges stay, read-only. |

**What failed.** Simulator seed 173 started all voters without their volumes after a step, and their elapsed time was wrong by that step. `AgeChecker` now
exempts nodes without metadata. Such nodes could also have outranked the true timeline by restarting, so a restart that a monotonic clock confirms no longer raises its generation.

**Cost.** If every node loses `agreed-time`, all ages change by the sum of the steps; before, only those from before a step did.

**Size.** 573 production lines were added and 674 deleted.

**Checks.** `ElapsedTimeTrackerTest`, `MissedStepTest`, and `AgeChecker` with a fault that steps all clocks. The checker has not been run with the fix disabled.
