# A refused commit ended librdkafka's session

**Found by** the tester of request histories (a model). With two nodes off the network, up to 10 of 10 consumers lost their assignment after 45 s, although their coordinator ran.

**Cause.** An isolated node answered commits with `COORDINATOR_NOT_AVAILABLE`. librdkafka then stops its heartbeats until FindCoordinator ends, which takes
60 s at a silent node.

**Fix.** The error cannot be dropped, because it leads the clients of a cut-off node to the majority. A saved member's commit now gets
`COORDINATOR_LOAD_IN_PROGRESS`, and its next heartbeat the other error, but never two heartbeats in a row. 0 of 10 consumers then stopped. A first version did this
only while a node was silent. With killed nodes, 1 of 6 consumers then still stopped in one run, and a trace of another showed commits changing the coordinator
several times a second.

**Cost** (reasoned). A member of a cut-off coordinator finds the majority up to one heartbeat interval later. Without a quorum, its session timeout must exceed two intervals.

**Test.** `ConsumersDuringOutageTest.shouldKeepMemberConnectedAndRedirectItByEverySecondHeartbeat`. `ReadsWithoutQuorumTest` and `ReadsAfterRestartTest` demanded the former error.
