# CONNECTs that waited for one unavailable shard kept other devices from connecting

**Found by** a model tester, twice. 1,000 chargers with retained wills in a leaderless stream blocked 60 of 60 meters. And 5,000 devices of a leaderless session shard took all 4,096 slots of their gateway.

**Cause.** A CONNECT kept its slots, in the channel's window and in the gateway, for as long as it waited.

**Fix.** `ConnectHeld` says whether the wait is for a stream. After 500 ms such a request leaves the window. A channel that has had no answer for a heartbeat interval reports its connects as blocked.
Either frees the gateway's slot. The leader bounds the held connects by the buffers of their wills.

**Left.** Blocked connects still pass through the window, at two windows a second, so very many of them delay the others.

**Tests.** `OverloadTest.shouldAdmitConnectBehindThoseThatWaitForStreamShard` and `shouldReportConnectsOfUnwritableShardAsBlocked`.
