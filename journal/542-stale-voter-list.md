# A voter restarted with an old list of voters

**Found by** the author of [the fix for a damaged list](136-damaged-voter-list-splits-controller.md) (a model).

**Cause.** Ratis only logs a failed write of `raft-meta.conf`, and later purges the configuration from the log. It also writes that file only after it has
installed a received snapshot, and adopts the configuration in a chunk that it refuses from a deposed leader. The last two were found by reading its source.

**Fix.** `ConfigurationBackup` stores the configuration before each snapshot is taken or installed, and a failure fails the snapshot. A start
replaces an older `raft-meta.conf` from it. A deposed leader's chunk loses its configuration before Ratis sees it.

**Test.** `VoterMembershipTest.shouldNotUseStaleConfigurationFile`, which was an expected failure.

**Cost.** Two more syncs per controller snapshot.
