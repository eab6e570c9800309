# What six testers found in and beside the speed work

Each tester was a model that wrote none of the code, and used real processes on a busy machine.

| Part | Commit | Finds | State |
|---|---|---|---|
| Transactions, and a lost site with the controller | 6f6be70f | 4: a node that returns executes abandoned requests | Fixed (3510-3513); `late-batch-follows-newer-ones` remains on ordinary ports |
| Reserved inbox entries | d8a0cea0 | 5, four of them regressions | Those are fixed (3421-3424); `deleted-stream-lacks-outcomes` is open (3560) |
| Upgrades, and the fixes of losses and order | d8a0cea0 | 2 | Fixed (3537, 3538) |
| Forwarding, phases and admission | 153d13c8 | 2 regressions, and a lead that was real | The admission change is undone (3400); the others are fixed (3481, 3482) |
| The fixes of reserved entries | 202429d0 | 1 | Fixed (3425), and seen by no new tester |
| The last fixes of restores, heaps and catch-up | 202429d0 | 1 regression of 3465 | Open: bursts that make a follower catch up again and again keep its idle leaderships away. `LeaderTransfer.handOverToIntendedLeader` should count only transfers to replicas outside the ISR. Not attempted, and no test. |

Loaded clusters upgraded from e9580596 and from 6f6be70f node by node, rolled back, finalized and restored their backups, on d8a0cea0. No history lost an acknowledged reading from the log.

**The earlier reproductions**, on 6f6be70f in one run: 66 of 69 open cases and 118 of 121 older ones pass. The other six ended in their set-up: three no longer reach their trigger since restores use one cut,
one passed twice when repeated, one is outdated, and one needs a build of 678c74c. On 202429d0, `delivery-subscribe-stalls-cluster` failed once at a load average of 110, and passed twice alone.
Of 54 other open cases there, 50 passed. One is outdated, two passed in later runs, and `limit-large-batches-exhaust-small-heap` timed out under load and has no verdict.

## Review of changed tests

- One replaced test of shared waiting offsets was weaker, and has its assertion back.
- `UpgradePhase` starts at version 3, so no seed starts at version 4. `ConsoleIT` no longer covers the group view before version 5.
- `shouldKeepInheritedReservationWhileItsRecordMayCommit` no longer checks that the send is prompt.
- `AgeChecker`'s exemption is wider than the fault model's limit: any two wrong clocks and two rebooted hosts set it for the whole run. That predates [its change](3601-empty-directory-refutes-volume.md), which adds only cases within one poll.
- `RollingUpgradeIT` assumes that `PREVIOUS_BUILD` has version 1, so it cannot run against e9580596.

## Leads

- `EntryReserver.createCursorAdvance` recomputes a scan's shard count, so a second split could omit retained messages of moved keys.
- Compaction could remove a sent, inherited record before the new leader routes it. A rule could pause a filter whose reservation is inherited.
- A session's description can list an uncommitted offset. Its later deliveries wait behind an inherited reservation while that stream shard is unavailable.
- After 1 s of silence, a Produce without idempotence that is followed by a close or half-close is dropped. It is unacknowledged, but was stored before.
- A late InitProducerId whose close is in transit; a forwarded transactional batch behind a link cut of under 3 s; a pause inside an HTTP handler.
- Forwarded channel heartbeats count as queuing in `CongestionDetector`. Forwarding is untested during an upgrade, with revocations and on slow links.
- A CONNECT that reaches only a gateway that is cut off for 11 s does not stop its session's expiry.
- A search for record ends that keeps failing for one split may block the reports for later ones (`RecordEndReporter.findDueStep`).
- One node of a tester shut down in an orderly way without a signal from its harness. The sender was not found.
