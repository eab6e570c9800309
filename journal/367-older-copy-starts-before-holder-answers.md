# An older copy started just before the returning node answered it

**Found by** `DiskVouchingTest.shouldRecoverOnceAllNodesAreBack`, after the writes of [journal 363](363-restarted-survivor-stops-groups.md) had shifted its timing.
A node with an older copy of its directory ended as diverged, although all nodes were back.

**Cause.** Two nodes waited for the third. Its answer verified one of them first. The other took that one for a survivor, and began a new run before it got the answer that refutes its copy.

**Fix.** A boot that has seen an unverified majority waits one more timeout before it relies on that majority. It still starts at once when every possible holder has answered.

`PartialPartitionTest` failed with the same shift. There the simulated consensus let the old leader's heartbeat end its successor's candidacy, which Raft does not.
