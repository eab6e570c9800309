# A new coordinator knew only one of a member's assignors

**Found by** the tester who followed up leads (a model). After a coordinator's restart, a cooperative Java consumer got
`InconsistentGroupProtocolException` from a group of default consumers.

**Cause.** A member was saved with the selected protocol only.

**Fix.** The names of all its protocols are saved. A static member that misses a rebalance to another protocol is represented by its one saved
subscription.

**Test.** `GroupMembershipTest.shouldKnowEveryProtocolOfMemberAtNextCoordinator`.
