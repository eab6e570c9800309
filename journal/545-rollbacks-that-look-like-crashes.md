# Three disk histories stay open

**Found by** the model of [disk verification](32-disk-verification.md) and by the authors of earlier fixes (models).
A holds the commits, B loses them, and C survives.

| Bug | The faulty history | A history with the same disks and messages |
|---|---|---|
| `lost-last-sync-keeps-vote` | A and B commit an entry that has not reached C, both lose power, and B's disk drops the sync | They lose power before B's sync has ended |
| `copy-at-partition-passes-as-current` | C is cut off as B's volume is copied, A and B commit, A stops, and B is restored | A and B lose power at the time of the copy |
| `lone-erased-founder-forms-second-cluster` | A founder that lists only itself starts empty, and no other node reaches it | The first start of a new cluster |

**Attempt for the first two.** With `mayRunWithoutHolders` always false in `IdentityVerifier`, a booting node waits for every possible holder. Both expected failures
then pass. But 11 other cases of `DiskVouchingTest` fail, among them `shouldLetEitherReturningNodeJoinSurvivor`: an intact node can no longer join a survivor, which
[P8](../docs/concepts/guarantees.md) promises. The change was reverted. B and C see the same in both columns, so no rule at boot keeps that promise and waits in the faulty history.

**Not tried.** A third node's round trip in every commit would give C evidence in the first history. Comparing a file's creation time would catch a restore by `cp`, but not one of a volume.

**The founder.** A first start must form a cluster, and an erased founder must not. Only a separate formatting step could tell them apart, and the released
instructions have none.

**The simulator.** `RollbackPhase` used to undo a fault that removed only the last 0.2 s. It now keeps the fault, and leaves the holders running in that case.
In a build that forced this phase and `WAL_TAIL`, 660 seeds passed, with 157 such faults.
