# A secured cluster could not run `accept-loss` during the upgrade from 0.1.0

**Found by** the tester of the operator's tools (a model). Two upgraded nodes waited for the third, and refused every command because they knew no users.

**Cause.** A waiting node takes its users from `metadata-image`, which 0.1.0 never wrote.

**Fix.** If that file is missing, a voter replays its own Raft log up to the applied index in its identity file. A damaged file gets no such substitute,
because it may have recorded a revocation that a lagging log lacks.

**Test.** `DiskIdentityTest.shouldReadMetadataFromConsensusLogIfNoImageWasSaved` fails without the fix.
