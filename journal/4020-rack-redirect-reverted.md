# The redirect of rack consumers stalled KafkaJS, and is reverted

**Found by** a model tester, on real processes. It is a regression of [3943](3943-rack-consumer-keeps-lost-replica.md). After a handover and a kill of the new leader, KafkaJS with a `rackId` read nothing for the 40 s of the run.

**Cause.** The former leader named the new one as the preferred replica. KafkaJS keeps that for five minutes, even if the node is dead. Without the redirect it has no preference, and follows Metadata.

**Fix.** The redirect is removed, so `rack-consumer-keeps-lost-replica` is open again.

**Rejected.** A node cannot tell whether a consumer already has a preference. If only nodes in the consumer's rack redirected, a former leader there would still create one, and a consumer that was sent to the leader would get no second redirect.

**Tests.** `FollowerFetchTest.shouldNotNameLeaderToConsumerWhoseRackHasNoReplica` covers the regression, and the two tests of 3943 are expected failures. The tester's script was not run again.
