# A lost connection's delayed will blocked the removal of expired sessions

**Found by** a developer (a model), from a lead in the code.

**Cause.** `SessionDeadlines` compared the will's monotonic deadline with cluster time, so it always looked due. Checking it used up each tick's 1,024 checks.
Until its delay had passed, the shard removed no expired session unless a device tried to resume it.

**Fix.** Only `isDue` decides on a monotonic deadline.

**Test.** `LostGatewayTest.shouldExpireOtherSessionWhileWillOfLostConnectionIsDelayed` fails without the fix.
