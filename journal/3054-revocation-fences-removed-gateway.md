# A revoked device published through a removed gateway

**Found by** a model tester: a paused gateway was removed, the revocation succeeded at once, and the resumed gateway stored a publish.

**Cause.** A withdrawal of access waited only for the nodes in the image. Cluster version 4 drops a removed node's messages, but nothing waited until the leaders knew of the removal,
or until the node's accepted writes had an outcome.

**Fix.** A stream shard refuses a removed writer in every version. Only leaders that know every removal answer a `WriteBarrier`, and a node's first revocation after a removal runs one.

**Cost.** A component in cluster version 4. That revocation is pending while a shard cannot commit.

**Test.** `ExpiredGatewayLeaseTest`.
