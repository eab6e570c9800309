# Losing two of three Raft logs stopped the cluster for good

**Found by** the reviewer of [disk verification](32-disk-verification.md) (a model), and documented as a limit.

**Cause.** Only a quorum can admit a new voter id.

**Fix.** After `accept-loss`, the voter with the newest log appends a configuration of itself alone, restarts, and admits the others as usual.
A majority of the voters' nodes must run, with empty directories if need be. Otherwise the command could start a second controller in a partition.

**Tests.** Three cases of `LostMajorityTest` fail without the fix. `BackupRestoreIT.shouldContinueFromOnlyRemainingDirectory` runs it on Ratis.
