# A cooperative member kept its position in a deleted topic

**Found by** the tester of the Kafka front end (a model). A librdkafka 2.0.2 member with `cooperative-sticky` skipped the first 100 records
of a topic that was created again, and its position was stored.

**Cause.** The coordinator answered a stale position with a rebalance, and trusted every position of the next generation. A cooperative member
keeps its positions through a rebalance.

**Fix.** The limit of trusted stream ids is now saved per member. It does not rise while the member joins with owned partitions in a re-created
topic. The heartbeat of such a member gets `ILLEGAL_GENERATION`, which clients treat as the loss of all partitions. An eager member gets
`REBALANCE_IN_PROGRESS`, so neither depends on a commit any more. The consumer protocol had a similar gap: the coordinator ignored deleted topics
among a member's owned partitions, and could replace the old topic by the new one in a single response.

The first version still accepted any commit with an epoch of the new topic. But a position that has no epoch is not validated, and gets one from
the next record. Such a commit is now accepted only from a member whose earlier positions had epochs. `TopicRecreationIT`, which allows no
duplicate, therefore waits for the consumer's first commit.

Removing the partitions from the leader's assignment was rejected without a trial, because an assignor's user data may describe them too.

**Tests.** `RecreatedTopicMembersTest` and `ConsumerProtocolTest.shouldAssignRecreatedTopicOnlyAfterMemberHasGivenUpTheDeletedOne`.

**Cost.** The member repeats its uncommitted records in all of its topics. A member whose last commit had leader epochs is exempt, but
only the coordinator that saw the commit knows that, so its successor may rebalance once. The controller's entries and snapshots have format version 5.
