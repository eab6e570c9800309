# A slow node that led nothing was never demoted

**Found by** a model tester, by reading. It remained its site's node for Kafka clients, which only a demotion or a stop lease ends.

**Cause.** [The exemption](2260-slow-nodes.md) was for a node that has just started, and predates site ports.

**Fix.** A member of an in-sync set can be demoted once it has reported for 30 s, the time that already applies to loop delays.

**Cost.** With three nodes it takes the only demotion, and yields that to a slower node once it keeps up.

**Test.** `SlowNodeTest.shouldDemoteInSyncFollowerAfterItsWarmUp`.
