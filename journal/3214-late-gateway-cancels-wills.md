# A gateway that reached a new leader late had its wills canceled by CONNECTs

**Found by** a model tester: with a gateway 2.5 s late, up to 282 of 300 wills were missing, and presence said `gateway_lost`. The release has it too.

**Cause.** A takeover waited for an inherited connection only within 1 s of the leader's start, even while that connection's gateway was replaying on an open channel.

**Fix.** It also waits for the first 4 s of that gateway's channel.

**Test.** `OverloadTest.shouldPublishWillOfConnectionWhoseGatewayReachesNewLeaderLate`.
