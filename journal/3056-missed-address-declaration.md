# A node that missed `set-address` refused the moved voter for good

**Found by** a model tester, with a node that was paused during the command. Repeating it did nothing.

**Cause.** The address was only broadcast, a configured address outranked every registered one, and the route returned before the broadcast once the node had registered.

**Fix.** A node follows a voter that had registered the configured address and then registers another. The route always broadcasts.

**Test.** `VoterTrackerTest`.
