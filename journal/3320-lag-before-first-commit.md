# A group that stopped before its first commit had lag 0

**Found** by a model tester in a browser: millions of unread records, lag 0, and no streams. The API and `onelog group list` said the same.

**Cause.** A group's report lists the shards of `GroupInfo.listStreams`, which is empty without members and offsets. The sum over no shards is 0.

**Fix.** `GroupView` adds the streams to which such a group had subscribed, without offsets, so all their records count as they did while it had members.
It holds no retention there, so they are also among its `released_streams`; otherwise the listing would suggest a hold.

**Test.** `checkLagWithoutCommit` and the CLI's assertion in `ConsoleIT`. The browser showed 0 in place of 5,000 without the fix.

**Open.** `GroupLagMonitor` uses `listStreams` too, so the metric has no series for such a group.
