# A member's old position was stored before it had acknowledged the new topic

**Found by** the author of [1740](1740-unreceived-assignment-skips-records.md) (a model), with variants of its script. A Java 4.4 member in the consumer protocol gave up a deleted topic, and did not poll
while it was created again. If it always sought, or called `committed`, its old position without a leader epoch was stored: 30 of 100 records were skipped.

**Cause.** `ConsumerGroup.mayBeAssigned` trusted the coordinator's assignment, which the application had not received.

**Fix.** A member that has owned a deleted stream must first report the new stream, or a later one, as owned.

**Cost.** Such a member cannot commit without leader epochs from `onPartitionsAssigned`, which precedes the report (`commit-after-seek-refused`).

**Still open** after a change of coordinator, under `older-java-member-keeps-position`: like the history of [1438](1438-older-java-member-keeps-position.md), this state is not saved.

**Tests.** `RecreatedTopicOffsetsTest.shouldRefuseMemberOfDeletedTopicUntilItHasAcknowledgedNewTopic`. Both cases pass on real processes.
`ConsumerProtocolTest.shouldRefuseCommitUntilMemberIsAssignedTheRecreatedTopic` acknowledged the new partitions under the deleted topic's id. It now uses the new id, with the same assertions.

**Unexplained.** A Java 4.2 member that always seeks was refused a valid commit in 1 of 15 runs with this fix, and in none of 14 without it. Its requests were not recorded.
One OffsetFetch before its first seek would explain that, as the cost of 1438.

**Its tester** (a model) found two more cases of `commit-after-seek-refused`, which have no test of their own. `hasOwnedDeletedStream` names no topic, so the deletion of an unrelated one
also causes a refusal in the callback. Java 4.2.0 often sends an OffsetFetch despite a seek, so 25 to 30 of 60 members that always seek were refused, against none on be27a1b2.
The fixes stay, because skipped records are worse than refused commits.
