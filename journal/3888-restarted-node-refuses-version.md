# A restarted node answered `since_ms` with 409

**Found by** a model tester, once.

**Cause.** A node learns the cluster version from the controller, and assumes version 1 until then. Five routes gave their final refusal for that.

**Fix.** The rule: a final refusal needs current metadata. `ApiContext.requireVersion` fetches that before it refuses, and answers 503 if it cannot.

**Cost.** One controller round trip before each such refusal.

**Test.** `DeclarationIT.shouldRefuseRetriablyUntilNodeKnowsClusterVersion`. On real processes, a node that restarted alone answered a read by time with 409 at first, and now answers 503.
