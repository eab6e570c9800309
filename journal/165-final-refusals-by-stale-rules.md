# 165: A node without the controller refused valid logins and publishes for good

**Found by** the tester of access control and a follow-up tester (models). An isolated node gave 5 of 6 valid logins a final error, and
20 of 20 permitted publishes got a negative PUBACK after `rule add` had succeeded.

**Cause.** No refusal asked whether the node's users and rules were current.

**Fix.** An image is up to date for 1 s from the sending of the last heartbeat that the controller answered, so a pause ends that too. A change
of access succeeds only once every node has it or has lost that lease. Without the lease, a login, a Kafka request and an HTTP request are
refused retriably, and a publish or a SUBSCRIBE waits.

**Rejected.** A controller barrier before each refusal needs no timer, but lets unauthenticated clients append to the Raft log.

**Cost.** Without the controller, a wrong password gets a retriable error too. A change of access takes up to 3 s just after a node has failed.

**Tests.** `IsolatedNodeTest`, three cases of the gateway's `AuthenticationTest`, and `AccessTest.shouldRefuseNoFilterByStaleRules`.
