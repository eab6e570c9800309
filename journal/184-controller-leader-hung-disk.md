# A hung disk on the controller's leader stopped the controller

**Found by** the testers of the cluster and of storage (models). With the leader's syncs blocked, offset commits and ISR changes failed until the disk returned, and health said `healthy`.

**Cause.** Ratis commits only what the leader has flushed, but heartbeats need no disk, so no follower ran for election.

**Fix.** A leader steps down if an entry that a majority of followers has stored is not on its own disk three election timeouts later. It sends
no request until the disk has caught up, which needs neither the disk nor a lock of Ratis. Comparing with the followers keeps a leader whose disk
is only as slow as theirs. A leader that completes no append for 16 election timeouts steps down in any case, so health reports `controller_unreachable`.

**Tests.** `RatisConsensusLogTest.shouldElectAnotherLeaderWhileLeadersDiskIsStalled` and `shouldLoseLeadershipIfNothingCommits`, on the real Ratis.

**Cost.** A stall of over 1.8 s on the leader's disk now causes an election.
