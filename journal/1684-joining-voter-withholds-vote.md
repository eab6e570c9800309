# A voter that missed its own addition does not vote

**Found by** the tester of the operator's tools (a model). The leader and node 3 were killed during `voter add 3`. After node 3's restart, three of four voters ran and elected no leader.

**Cause.** Ratis 3.2.2 keeps a server that is not in its own configuration in the life cycle state `STARTING`, until an append without the `initializing` flag arrives.
In that state it refuses vote requests. The other voters already count it toward their majority.

**Open** as `joining-voter-withholds-vote`. No fix was attempted: time ran out. Two designs were rejected on reading Ratis's bytecode:

- A synthetic heartbeat starts the server, but also sets a leader for the current term.
- Forcing the state `RUNNING` by reflection lets a server that is in no configuration start elections.

**Test.** `VoterProgressTest.shouldVoteAfterMissingOwnAddition` is expected to fail.
