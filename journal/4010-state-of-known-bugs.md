# The state of the bugs that were known or suspected at e9580596

A model that wrote none of the fixes compared each row with the journal and the known issues. It reran none of them, so "fixed" is the named entry's claim.
A row with several claims has the state of its least settled one. "Unlisted" means that the [known issues](../docs/reference/known-issues.md) lack what remains.

| State | Meaning | Suspected | The release's open bugs |
|---|---|---|---|
| Fixed | Fixed, with a test | 15 | 20 |
| Refuted by a run | A run did not show it | 1 | 0 |
| Refuted by reading | No run supports the verdict | 7 | 0 |
| Stated limit | It still happens, and the manual says so. Most of these rest on an argument alone. | 40 | 0 |
| Open, attempted | A fix was built, and an expected failure remains | 2 | 4 |
| Open, incomplete | It lacks a built attempt, an expected failure, or both | 16 | 9 |
| Not examined | No entry addresses it | 9 | 0 |
| All | | 90 | 33 |

## Seen without a script

| Row | State | Evidence |
|---|---|---|
| `restored-cluster-refuses-valid-password` | Fixed | [3200](3200-logins-during-a-restore.md) |
| `fenced-cluster-writes-store` | Fixed | [3201](3201-writes-after-a-fence.md) |
| `resumes-trickle-after-outage` | Open, incomplete | [3400](3400-resumes-after-an-outage.md) was reverted; 29 s for 90% in [3600](3600-where-the-time-goes.md). Unlisted. |
| `site-loss-stalls-other-sites` | Refuted by a run | [3600](3600-where-the-time-goes.md): 1.9 s on both builds, in one run each |
| `recreated-topic-delete-refused` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `key-order-after-plain-increase` | Open, incomplete | An expected failure, and only arguments: [3373](3373-stale-producer-after-plain-increase.md), [3740](3740-third-look-at-split-orders.md) |
| `record-counts-after-recovery` | Fixed | [2890](2890-skipped-offsets-count-as-records.md), [3533](3533-lost-offsets-counted-as-records.md), [3892](3892-counts-across-a-gap.md) |
| `fault-job-fails-on-four-cores` | Not examined | [3202](3202-intermittent-system-tests.md) has other causes, and no run on four cores |
| `console-misleads` | Fixed | [3320](3320-lag-before-first-commit.md), [3321](3321-listed-devices-of-lost-gateway.md), [3322](3322-misleading-console-views.md) |
| `health-unavailable-after-recovery` | Fixed | [3059](3059-health-during-returning-leaderships.md) |
| `manual-steps-fail` | Fixed | [3300](3300-manual-steps.md), [3733](3733-missing-object-outlasts-return.md). Two of the steps have no test. |
| `empty-data-dir-accepted` | Fixed | [3060](3060-empty-path-setting.md) |

## From the journal

| Row | State | Evidence |
|---|---|---|
| `acknowledged-on-one-disk` | Fixed | [2402](2402-acknowledgment-at-commit-of-copy.md), by [3845](3845-checks-that-could-not-fail.md) on another seed |
| `reconnect-collapse` | Open, incomplete | [2840](2840-congestion-collapse.md) reduces it; it recurs in [3602](3602-whole-grid.md). No test. |
| `accepted-loss-lists-deleted-objects` | Open, attempted | Now `rollback-lists-deleted-objects`: [3871](3871-stale-expiry-deletes-new-records.md) |
| `copied-cluster-shares-store` | Stated limit | [3731](3731-copy-beside-running-original.md) fixes it while the original runs |
| `stream-restore-races-collector` | Fixed | [3730](3730-stream-restore-races-collector.md) |
| `retained-scan-lacked-messages` | Fixed | [3845](3845-checks-that-could-not-fail.md), which infers the cause |
| `elapsed-time-seed-1789` | Fixed | [3840](3840-reboots-without-agreement.md) |
| `session-expires-early` | Open, incomplete | [3802](3802-expiry-behind-silent-gateway.md) and [3804](3804-fast-clock-expires-session.md) fix two cases, but a retry after a fenced gateway can still lose its session. |
| `repair-gaps` | Stated limit | [3880](3880-full-disk-prevents-repair.md) fixes the full disk; [3894](3894-rows-of-replication.md) |
| `forgotten-node-starts-late` | Stated limit | [3739](3739-restore-rows-without-a-fix.md) |
| `needless-elections` | Open, incomplete | [2800](2800-collector-pauses.md) reduces the collector's work, and was not run at that size. Unlisted. |
| `unexplained-test-failures` | Open, incomplete | Not reproduced: [3894](3894-rows-of-replication.md). Seed 1114 is explained in [2871](2871-review-of-the-last-changes.md). |
| `backlog-delays-live-commands` | Not examined | [2880](2880-independent-check-of-the-remaining-designs.md) ran 18,000 devices, not 300,000 |
| `unsettled-group-leads` | Stated limit | [3780](3780-producer-and-group-rows.md): partly fixed, and the rest is `failover-extends-member-timeout` |
| `storm-misses-command-gate` | Not examined | A storm in [2864](2864-thirty-minutes.md) misses the gates too. No entry has the resumes that are closed as stale. |
| `site-return-misses-gates` | Open, incomplete | [3913](3913-thawed-gateway-closes-all-sockets.md) paces the closes. The return still fails in [3602](3602-whole-grid.md), and the saturated site in [3460](3460-slow-nodes-offload-fetches.md). |
| `store-replay-delays-commands` | Open, incomplete | The replay of [2704](2704-history-and-catch-up-measured.md) hardly read the store. Unlisted. |
| `slow-node-not-demoted` | Stated limit | [3894](3894-rows-of-replication.md); [3883](3883-slow-follower-not-demoted.md) fixes a related case |
| `handover-times-out` | Not examined | [3881](3881-handover-times-out.md) fixes the timeout. No entry has the upgrade's stall of 5.8 s. |
| `outcome-imprecision` | Refuted by reading | [3808](3808-reviewed-session-rows.md) |
| `voter-on-full-disk` | Stated limit | [3894](3894-rows-of-replication.md) |
| `old-data-weaknesses` | Open, incomplete | Only an argument: [3808](3808-reviewed-session-rows.md). Unlisted. |

## From the documents

| Row | State | Evidence |
|---|---|---|
| `restore-tears-transactions` | Stated limit | [2700](2700-restore-one-cut.md) fixes the default restore; [3739](3739-restore-rows-without-a-fix.md) |
| `restore-loses-acknowledged-data` | Stated limit | [3739](3739-restore-rows-without-a-fix.md) |
| `restore-revives-credentials` | Stated limit | [3708](3708-security-rows-checked.md) |
| `fenced-cluster-acknowledges` | Stated limit | [3739](3739-restore-rows-without-a-fix.md): those records stay on the old disks |
| `restore-reuses-offsets` | Refuted by reading | [3739](3739-restore-rows-without-a-fix.md) |
| `stream-restore-drops-state` | Stated limit | [3504](3504-deleted-stream-lacks-last-records.md) fixes the two minutes; [3739](3739-restore-rows-without-a-fix.md) |
| `accepted-loss-reuses-offsets` | Open, attempted | [3738](3738-accepted-loss-reuses-offsets.md), which names a design left to try |
| `young-group-loses-offsets` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `session-capped-at-30-days` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `expired-qos2-gets-only-pubrel` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `two-of-three-do-not-start` | Stated limit | [3894](3894-rows-of-replication.md) |
| `split-reorders-for-replay` | Open, incomplete | [3371](3371-reset-waits-for-parents.md) fixes reset groups. The rest has an expected failure, and only arguments: [3740](3740-third-look-at-split-orders.md). |
| `open-transaction-blocks-device` | Open, incomplete | [3803](3803-blocked-sources.md) fixes most cases. Four remain, without a test. |
| `partial-abort` | Fixed | [3351](3351-partial-abort.md) |
| `command-gate-missed` | Open, incomplete | Still missed in [3600](3600-where-the-time-goes.md). No test. |
| `brief-scenarios-unmeasured` | Open, incomplete | [2864](2864-thirty-minutes.md) has an audit of 30 minutes. The backlog of [3463](3463-catch-up-floor.md) still has 16-byte records. |
| `survivor-reads-incomplete` | Stated limit | [3894](3894-rows-of-replication.md) |
| `subscribe-waits-for-shard` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `shared-delivery-order` | Not examined | The MQTT reference states it. P2 has no such exception. |
| `default-partitioner-reorders` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `deleted-topic-forgotten` | Fixed | [3777](3777-evicted-topic-starts-at-zero.md) |
| `events-become-gaps` | Stated limit | [3808](3808-reviewed-session-rows.md); [3805](3805-unreadable-command-blocks-outcomes.md) and [3811](3811-session-end-exceeds-entry.md) fix needless gaps |
| `revocation-is-partial` | Stated limit | [3708](3708-security-rows-checked.md) |
| `weak-defaults` | Stated limit | [3708](3708-security-rows-checked.md) |
| `refusal-reads-as-grant` | Stated limit | [3708](3708-security-rows-checked.md) |
| `document-gaps` | Stated limit | The API table is complete. The manual says that nothing ran in Docker or Kubernetes. |

## Tests and checkers

| Row | State | Evidence |
|---|---|---|
| `expected-failures-reclassified` | Not examined | [3808](3808-reviewed-session-rows.md) and [3894](3894-rows-of-replication.md) argue some rows again. No entry goes through the removed marks. |
| `marked-but-not-open` | Open, incomplete | All seven remain, and `copied-cluster-shares-store` is an eighth: [4011](4011-review-of-checkers-and-tests.md) |
| `open-bugs-without-tests` | Open, incomplete | 8 of 29 open rows have none |
| `planted-transaction-faults-missed` | Fixed | [2761](2761-planted-faults-of-transactions.md), [3845](3845-checks-that-could-not-fail.md) |
| `large-runs-predate-redesigns` | Open, incomplete | [2864](2864-thirty-minutes.md) has one real power loss. The 15,000 seeds were not repeated. |
| `rollback-phase-narrowed` | Refuted by reading | [3845](3845-checks-that-could-not-fail.md) |
| `durability-checker-narrowed` | Refuted by reading | [3845](3845-checks-that-could-not-fail.md) closes two exemptions, and keeps one |
| `tiering-checker-exemptions` | Refuted by reading | The same |
| `time-checker-exemptions` | Refuted by reading | [3845](3845-checks-that-could-not-fail.md) narrows two, and keeps one |
| `saturation-avoided` | Not examined |  |
| `site-phase-loosened` | Refuted by reading | [3845](3845-checks-that-could-not-fail.md) closes one, and keeps one |
| `unchecked-rules` | Fixed | [2726](2726-missing-checkers.md), [3845](3845-checks-that-could-not-fail.md) |
| `not-simulated` | Not examined | [2885](2885-independent-check-of-combined-features.md) finalizes upgrades. No entry has the audit that throws on a split. |
| `expectation-changed-to-fit` | Not examined | [3708](3708-security-rows-checked.md) fixes `viewer`. No entry has the freeze during an open QoS 2 exchange. |

## Doubtful classifications

| Row | State | Evidence |
|---|---|---|
| `equal-qos2-message-after-restart-dropped` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `kafkajs-retry-drops-records` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `copy-at-partition-passes-as-current` | Stated limit | [3894](3894-rows-of-replication.md), with a reverted attempt |
| `shared-qos2-in-doubt-dropped` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `forgotten-producer-retry-duplicated` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `recreated-topic-position-outside-group` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `stopped-reader-fills-disks` | Stated limit | [3894](3894-rows-of-replication.md) |
| `isolated-node-keeps-access` | Stated limit | [3708](3708-security-rows-checked.md) |
| `late-disconnect-extends-expiry` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `restarted-consumer-needs-quorum` | Stated limit | [3780](3780-producer-and-group-rows.md) |
| `stalled-gateway-reconnect-drops-qos0` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `retained-quota-blocks-mqtt311-device` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `mosquitto-bridge-has-no-session` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `sent-qos2-outlives-expiry` | Stated limit | [3808](3808-reviewed-session-rows.md) |
| `rejecting-firewall-prevents-redirect` | Stated limit | [3894](3894-rows-of-replication.md) |
| `suspended-cluster-extends-expiry` | Stated limit | [3808](3808-reviewed-session-rows.md) |

## The release's open bugs

| Row | State | Evidence |
|---|---|---|
| Offsets ahead of their output after a restore | Fixed | [2700](2700-restore-one-cut.md) |
| An aborted record's outcome after a deletion | Fixed | [2702](2702-outcomes-of-open-transactions.md) |
| A first producer or subscriber at a split | Fixed | [2722](2722-stale-producers-after-a-split.md), at the cost of `split-refuses-other-partitioner` |
| A reconnect while a stream is created | Fixed | [2721](2721-streams-known-to-the-session-shard.md) |
| Expiry counts from the append | Fixed | [2720](2720-expiry-from-the-commit.md) |
| A split omits an old retained will | Fixed | [2724](2724-referenced-wills-in-a-split.md) |
| `cursors-pause-routing` | Open, incomplete | An expected failure, and no attempt: [3808](3808-reviewed-session-rows.md) |
| Only the leader has a replaced span | Fixed | [2729](2729-replacement-reaches-followers.md) |
| A founder without entries cannot vote | Fixed | [2727](2727-founder-without-entries.md) |
| An accepted loss lowers an epoch | Fixed | [2701](2701-epochs-after-a-loss.md) |
| A session refers to a lost shard | Fixed | [2703](2703-sessions-in-lost-shards.md) |
| A marker holds a child | Fixed | [2723](2723-groups-wait-for-records.md) |
| An open transaction delays outcomes | Fixed | [2702](2702-outcomes-of-open-transactions.md) |
| Reconnects on a saturated machine | Open, incomplete | As `reconnect-collapse` |
| `slow-disk-and-cut-link-repeat-elections` | Fixed | [2728](2728-slow-leader-that-joins-the-quorum.md) |
| `wrong-passwords-block-logins` | Open, attempted | [3703](3703-largest-holder-of-password-checks.md) reduces it; [3964](3964-decoy-hash-refuses-users.md) |
| `helm-pods-share-node-keys` | Fixed | [1402](1402-helm-pods-share-node-keys.md), [3708](3708-security-rows-checked.md) |
| `node-key-grants-full-control` | Fixed | [2740](2740-node-key-privileges.md), [3700](3700-gateway-key-writes-as-another-node.md). A gateway's key may still stop nodes: [3963](3963-gateway-values-out-of-range.md). |
| `users-fill-body-budget` | Open, incomplete | [2742](2742-shared-budgets-by-principal.md) fixes it for three users, but not for about ten. Unlisted. |
| `upgraded-non-voter-loads-deleted-user` | Fixed | [1439](1439-upgraded-non-voter-loads-deleted-user.md) |
| `one-client-fills-share` | Fixed | [3701](3701-largest-holder-of-sessions.md), [3702](3702-largest-holder-of-groups.md), [3962](3962-largest-holder-of-kafka-budgets.md) |
| `p521-peer-refused` | Fixed | [2741](2741-p521-through-the-jdk.md) |
| `flood-paced-per-connection` | Open, incomplete | [3912](3912-flood-paced-per-connection.md) lowers the p99 from 1,180 to 430 ms. The rest has no test. |
| `producer-outruns-routing` | Open, incomplete | An expected failure, and no attempt: [3916](3916-isolation-limits-that-stay-open.md) |
| `wildcard-resume-scans-whole-backlog` | Open, attempted | [3914](3914-wildcard-searches-by-level.md) fixes the first four levels |
| `retained-removal-undivided` | Open, incomplete | [3915](3915-retained-removal-undivided.md) divides the removal, but not the search for a device's topics. Unlisted. |
| `stream-deletion-rewrites-all-groups` | Open, attempted | [3965](3965-divided-stream-deletion.md) |
| `batch-decompression-undivided` | Open, incomplete | An expected failure, and no attempt: [3916](3916-isolation-limits-that-stay-open.md) |
| `onelog log` names a stored id | Fixed | [3891](3891-log-named-by-stored-id.md) |
| `key-update-aborts-consumer` | Open, attempted | [3966](3966-pause-at-key-limit.md) |
| `lagging-leaders-exceed-share` | Fixed | [1412](1412-lagging-leaders-exceed-share.md), [3910](3910-catching-up-leader-exceeds-share.md) |
| Cold scans, large records and retained floods | Open, incomplete | [3916](3916-isolation-limits-that-stay-open.md) |
| Heavy producers, changes of rules and passes | Open, incomplete | [3916](3916-isolation-limits-that-stay-open.md) |
