# 171: A gateway that ran during a restore ignored the controller for ever

**Found by** the tester of the operator's tools (a model). After 60 s the gateway served no device, logged no reason, and passed its liveness probe.

**Cause.** It dropped every update with a lower term or version, as those of a deposed leader.

**Fix.** After 50 such answers to recent heartbeats, a node without a disk exits with an error, so that its supervisor restarts it.

**Test.** `BackupRestoreTest.shouldStopGatewayWhoseImageIsNewerThanTheRestoredController`.
