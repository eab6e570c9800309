# A restored shard never got a second leader

**Found by** a random seed that [restores a stream amid faults](3844-seeds-mix-features.md). No disk had lost anything.

**Cause.** A restored stream's first election [does without a dead replica](2909-stream-restore-with-a-dead-node.md). It then took the vote from every replica but the winner, also from one that had loaded the same backup.
If the winner failed before that replica had caught up, one vote of three remained. That elects nobody, even after all nodes have returned.

**Fix.** `ElectLeader.equalBackupIds` names the voters with the winner's log, and they keep their votes.

**Cost.** A component in cluster version 6.

**Left open.** Earlier versions are fixed formats, and keep the bug. `haveEqualBackups` cannot stand in, because it would also leave the dead replica its vote, with a partly loaded log.
The simulator's operator therefore restores a stream there only while the cluster is healthy.

**Test.** `StreamRestoreTest.shouldElectAgainIfFirstLeaderFailsBeforeAnyFollowerHasCaughtUp`.
