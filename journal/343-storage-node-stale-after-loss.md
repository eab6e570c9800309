# Running storage nodes ignored a controller that had gone back

**Found by** the tester who checked the disk fixes (a model). `accept-loss` continued from a lagging voter and reported success, while ten shards had no working leader
until two storage nodes were restarted.

**Cause.** They dropped every update below the version that they knew. [The exit after 50 such answers](171-gateway-after-restore.md) applied only to nodes without a disk.

**Fix.** It applies to every node.

**Test.** `BackupRestoreTest.shouldStopStorageNodeWhoseImageIsNewerThanTheRestoredController` fails without the fix.
