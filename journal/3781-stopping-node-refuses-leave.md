# A node that was about to stop refused a member's leave

**Found by** a model tester, on real processes: the partitions of a consumer that closed during a graceful stop of its site's node stayed unread for 46 to 48 s.

**Cause.** A node that no longer serves a site refuses heartbeats, so that their clients move. In the consumer protocol a leave is a heartbeat with a negative epoch, and its client does not repeat it.

**Fix.** Such a leave is served, and repeated across a change of coordinator, as the classic LeaveGroup is.

**Cost.** None. A leave that arrives after the node's exit is still lost.

**Test.** `SiteMetadataTest.shouldServeLeaveOnNodeThatDoesNotServeItsSite` failed before the fix.
