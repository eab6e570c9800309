# New librdkafka consumers stayed with an isolated coordinator

**Found by** the tester of the cluster (a model). With one link cut, 7 of 18 new consumers had read nothing after 70 s.

**Cause.** After a refusal, an isolated node named another coordinator in one response only. librdkafka asks again 1 ms later, and was sent back.

**Fix.** The node gives the same answer for 0.5 s.

**Test.** `ReadsWithoutQuorumTest.shouldNameAnotherCoordinatorBrieflyAfterEachRefusal`, which used to require the second answer that caused the stall.

**Cost.** Without a quorum, a member finds the survivor up to 0.5 s later after a refused commit.
