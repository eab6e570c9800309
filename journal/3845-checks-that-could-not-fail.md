# Single failures, and the exemptions of checkers

By a model that wrote none of these checks.

## Failures that were seen once

| Row | Result |
|---|---|
| `acknowledged-on-one-disk` | It is the bug of [2402](2402-acknowledgment-at-commit-of-copy.md), as far as can be shown without the lost seed number. On 84035c3a, seed 177 has no store and fails with that message. With only that fix added, it passes. |
| `elapsed-time-seed-1789` | [A bug](3840-reboots-without-agreement.md), now fixed. On c8d84f4f the seed passes with the fix. |
| Seed 1114 | [Slow progress](2871-review-of-the-last-changes.md). A replay that advances now extends the timeout, as a catch-up does. |
| `retained-scan-lacked-messages` | 71d22ec4 lacks fe5fd03c, without which the expiry sweep drops a replaced message. On 96a62e1f with that reverted, 16 of 40 `retained-scan` seeds lack a message, and otherwise none (4 stop at a decoding error of that commit). 200 pass now. The run on real processes left no data, so its cause is inferred. |

## Checks

| Row | Result |
|---|---|
| Three planted faults of transactions | Planted again, they fail 3, 7 and 8 of 8 seeds of [their scenarios](2761-planted-faults-of-transactions.md). |
| The leadership check before a backup; `DRAINING_WRITES` | Without them, `CutRestoreTest.shouldWriteNoBackupAsDeposedLeader` and `shouldFinishOnlyAfterQos0PublishOfClosedConnectionIsCommitted` fail. The will's offer has [a scenario](2726-missing-checkers.md). |
| One cut link during a shrink | Added to `InSyncSetTest` |
| `DurabilityChecker`, one message in 16 | Closed: it checks all, 624,000 in 1,000 seeds. A vectorized search that starts in the write-ahead log pays for that. It skips acknowledgments that arrive while volumes are unmounted. |
| Its uploaded offsets | Closed. After a shard's first upload or commit it had skipped every message without a known offset, which is exactly how a premature acknowledgment looks. It now needs a deletable offset whose record is unknown, and skips 0.4%. |
| Its two sites without a placement | Right: that holds only until a node has once known the shard. |
| `TieringChecker`, backups | Closed earlier: `BackupChecker` requires the deletion of superseded ones. Both now cover the stream that is split and restored. |
| Its one more range | Right: it is one range, and only if the first record refers to it. |
| Its paused ages, and `OutcomeChecker`'s stopped removal | Closed. The product's own lag had excused it. Several clocks must now be wrong too. |
| `AgeChecker`, reboots | Narrowed from any two hosts to two that can vote, and from the whole run to the time until every rebooted host has agreed. Of five voters, two are still excused, because a node may start with an earlier set. Any host with a wrong rate still excuses an error. In 4% of the seeds an excused error ends the check. |
| Its voters without volumes | Right: only while such a node has no metadata, and so serves nothing. |
| `rollback-phase-narrowed` | Right: it applies in 20 of 265 phases, whose loss is within the 0.2 s of `lost-last-sync-keeps-vote`. |
| `site-phase-loosened` | Closed: with 2 KiB responses every next record has the timeout, and not only the first. The wait for a current consumer is right, because a backlog from before the fault proves nothing about it. |
| `SlowNodePhase` | Wrong in one seed: a node whose only shard was deleted, and which a new stream selected 35 ms before its demotion, counted as overdue. Its time now restarts at each such selection until its first demotion. |
| `ConvergenceChecker` | Its scan of a replica did not count as progress, so 4,000 records in ranges of 2 KiB took too long. It counts now. |

## Random commands

`RandomCommandsTest` applies random sequences of all commands and records to two state machines, of which one loads a snapshot before each entry, and restores the cluster midway. 300 seeds of 800 draws found no difference.
The only exception was `ElectLeader` for a replica without a vote, which no controller is known to propose. It would have stopped every voter at every start, so it is now ignored, and the test checks that an election which loses a voter starts again.
