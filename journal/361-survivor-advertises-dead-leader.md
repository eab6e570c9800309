# A node without the controller named dead leaders

**Found by** the tester of request histories (a model). With five storage nodes and two of three voters killed, Java consumers kept connecting to the dead nodes.

**Cause.** An isolated node replaced a leader only if it had a replica of the shard itself.

**Fix.** It now names a connected in-sync replica in place of a leader that is not connected. Without one, it names no leader if the leader refuses
connections, and otherwise the last one, which the client may still reach.

**Test.** `ConsumersDuringOutageTest.shouldAdvertiseSurvivorOnNodeWithoutReplica`.
