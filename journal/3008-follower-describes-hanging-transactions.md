# `find-hanging` listed healthy transactions at a follower

**Found by** a model tester. `kafka-transactions.sh find-hanging --broker-id` printed transactions that were open for 0.2 s as 57 years old.

**Cause.** Only a leader can convert a producer's logged time, so a follower's DescribeProducers gave -1, which the tool subtracts from the present.

**Fix.** A follower gives the time at which the open transaction began in the shard. The tool ignores producers without one.

**Test.** `PartitionTransactionTest.shouldDescribeAgeOfOpenTransactionAtFollower`.

**Cost.** None.
