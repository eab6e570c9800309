# A running member started at the end of a topic that was created again

**Found by** the tester of the Kafka front end (a model). After its topic had been absent for 10 s, a Java consumer with
`group.protocol=consumer` never got the first 100 records of the new one.

**Cause.** The group got offset 0 only as a side effect of a refused commit. A member that had already given up the partitions sent none,
found no offset, and applied `auto.offset.reset=latest`. A classic member that rebalanced during the absence did the same.

**Fix.** The controller records the name in each group that has members at the deletion, and stores offset 0 for those groups in the entry that
creates the new stream. The record expires after the group retention, so that a pattern over short-lived topics does not collect names for ever.
Entries now carry a rules version, so older ones replay as before.

**Tests.** `GroupProtectionRulesTest.shouldAwaitDeletedStreamForGroupRetention`, `RecreatedTopicMembersTest.shouldStartAtOffsetZeroAfterRebalanceWithoutTheTopic`
and `ConsumerProtocolTest.shouldStartAtOffsetZeroOfTopicThatWasAbsentForSeveralHeartbeats`.

**Cost.** A group that stops after the deletion holds the new topic until it is released.
