# A Java group read no child for five minutes

**Found by** a model tester, in 15 of 15 groups on a stream of two shards.

**Cause.** A split raises each parent's leader epoch so that consumers refresh their metadata. With the leader hint of KIP-951, the Java consumer asks for none, so the one forced rebalance assigned the old shards again.

**Fix.** A parent's `FENCED_LEADER_EPOCH` has no hint. A group's leader may have no partition at all, so if the assignment still lacks the children,
the coordinator closes that member's connection, after which clients refresh their metadata, and rebalances again. An assignor may omit shards on purpose, so a split causes at most three rebalances.

**Cost.** After a change of a parent's leader, a Java consumer needs one more round trip.

**Test.** `SplitGroupsTest`.
