# A Raft snapshot erased the lost commits of a returning voter

**Found by** the tester of the operator's tools (a model). A voter returned 4,196 entries after the loss of its commits was accepted. It rejoined without a report,
and the only copy of the lost metadata was gone.

**Cause.** `CommittedEntryGuard` compared entries, and a snapshot has only the term of its last one.

**Fix.** An accepted loss skips many terms. `TermGaps` records the last entry before each such step, and follows the state in each snapshot file.
The leader sends it with its requests. Before the first chunk, a voter whose last committed entry lies in a gap marks itself as diverged.
Snapshot files of earlier releases have no gaps, so a loss that such a snapshot covers is not detected in this way.

**Tests.** `RatisConsensusLogTest.shouldKeepCommittedEntriesThatNewLeaderLacks` and `shouldInstallSnapshotAfterAcceptedLossThatLostNothing`.
