# Backups that were taken node by node could not be restored

**Found by** the tester of the operator's tools (a model). After all three copies were restored, no controller was elected, nothing said why,
and `accept-loss` refused the running nodes.

**Cause.** The two older copies each counted the other's answer toward a majority, and both gave up their voter ids. One vote remained.

**Fix.** An older copy gives up its id only while a majority follows a leader without it. Otherwise health names it (`disks_outdated`), and
`accept-loss` takes it although it runs. Only the newest copies that a majority needs keep their votes; with all three votes, the two older
ones could elect each other. The command also restarts the elections of shards whose running replicas are damaged (`shards_damaged`).
[Operations](../docs/operations/recovery.md#backup-and-restore) now has the procedure.

Continuing without a command was rejected. Two wrong volumes look the same, and the operator may still have the right ones.

**Tests.** All three cases of `BackupRestoreTest` fail without the fix. `BackupRestoreIT` follows the documented steps.

**Cost.** When a whole cluster starts, a voter with an older copy rejoins only after the others have registered.
