# After a storage outage of over 15 s, a healthy gateway's wills were canceled

**Found by** a model tester: 637 of 3,000 wills were missing after a pause of 20 s, and presence said `gateway_lost`. The release does not have it.

**Cause.** After 15 s of silence, a gateway inferred that the leader had ended its connections, and did not attach those whose end reports were queued.
A paused leader has ended none. A device that returned through another gateway then found no owner, which cancels the will.

**Fix.** The leader states it: `ConnectionsEnded` in a channel's first batch. Without that event, the gateway attaches all connections.

**Cost.** Before cluster version 4, the replay of a thawed gateway is not paced.

**Test.** `OverloadTest.shouldKeepQueuedWillsThroughLongOutageOfLeader`.
