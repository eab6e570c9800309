# A takeover discarded the will of an accepted connection

**Found by** the testers of clients and of client histories (models). With two simultaneous CONNECTs, 58 of 100 connections got CONNACK and 0x8E, and no will.
With a reconnect while a storage node was paused, 13 of 120 wills were missing.

**Cause.** A takeover discarded the will of a connection that [was not confirmed yet](88-will-of-displaced-connect.md), or whose gateway had not reached the new leader.

**Fix.** The [takeover barrier](384-takeover-ignores-disconnect-expiry.md) waits for both.

**Test.** `TakeoverTest.shouldPublishWillOfConnectThatIsDisplacedAtOnce` and `shouldPublishWillOfCloseThatNewLeaderHearsAfterNextConnect`.

**Limit.** A gateway that does not reach a new leader within 1 s counts as lost, so a device that has returned by then has no will.
