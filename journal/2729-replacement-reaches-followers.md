# The replacement of a lost span reaches the followers

**Problem.** After an [accepted loss](2123-entries-that-no-replica-can-read.md) of unreadable entries, only the leader had their replacement. A follower that had never read the span did not know of
its own damage, so the command ended. If the leader's disk was lost next, a new replica stopped there.

**Fix.** The leader's last request for a copy says that it is about to replace the entries. A follower that lacks them too then reports and probes the span like the leader.
So it fetches the replacement, and the command, which waits for every report to end, waits for that.

| Rejected | Why |
|---|---|
| Push the replacement | It needs retries, and the command would still not know when it has arrived. |
| Repair any damage that a peer's request finds | Built first, since it needs no new field. `ScrubTest` showed that a peer's request could then stop a node whose reads fail for a minute. |

**Evidence.** The focused scenario `unreadable-span` now erases any node afterwards, the leader included. Without the fix it failed in 4 of 30 seeds.
