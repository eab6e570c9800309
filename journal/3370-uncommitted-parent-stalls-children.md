# A group that never committed a parent's last record never got the children

**Found by** a model tester, by reading. A commit that fails in a rebalance is not repeated while the parent is idle, and some jobs commit only at their end.

**Cause.** The [wait](2460-growth-by-handoff.md#consumer-groups) ended only with that commit.

**Two histories.** In one, a member has processed the parent's last record and its commit was lost. In the other, the member is stuck before that record, and another group has fetched it.
A Fetch names no group, so both leave the same offsets, heartbeats and fetches. One of them must stall or lose its order, and never stalling ranks higher.

| Option | Outcome |
|---|---|
| Match the parent's fetches to members by client id and host | Rejected on paper: default client ids are equal across groups. |
| Fence the members, so that they read the parent again and commit | Rejected on paper: a job that commits rarely would lose its work, and one that never commits would still stall. |
| End the wait after a timeout without progress | Chosen. |

**Fix.** `ParentWaits` ends the wait after `parent_commit_timeout`. Its 10 minutes are twice the default `max.poll.interval.ms`, so a stuck member is replaced first.
The time restarts whenever the group commits a record from before the split in any parent, so a replay of days keeps its order. It also restarts while the parent's leader or the controller does not answer,
and at a change of the child's leader. A gap between two fetches counts as 10 s at most, so a stopped group keeps waiting.

**Cost.** A group that pauses its parents for longer, or cannot load them from the object store, while it fetches a child, used to keep its order and now loses it. It skips no record.

**Tests.** `SplitGroupsTest.shouldEndWaitOnlyAfterTimeoutWithoutCommitInParent` and `shouldNotCountTimeInWhichGroupDoesNotFetch`. The restart in an outage has none.
