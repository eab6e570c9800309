# Review of the checkers, tests and promises of cluster version 6

By a model that wrote none of the changes since 7fe3983a. A verdict comes from reading unless it names a run.

## Exemptions that were wider than the promises

| Check | It excused | Now |
|---|---|---|
| `SensorWorkload`, transactions from before a deletion | Any of them, where the manual excepts the open ones | It hid [a bug](4012-stream-restore-aborts-commit.md), which has an expected failure. The exemption stays until that is fixed. |
| `TransactionalProducer`, `OUT_OF_ORDER_SEQUENCE_NUMBER` (1823182c) | Every one from the first deletion to the end of the seed | Only until its first new epoch after the stream has returned |
| `DurabilityChecker`, unmounted volumes | Every acknowledgment in that phase | Only those of messages that were sent before it |

With the narrower checks, 200 seeds of `stream-changes` passed, 88 of them with a restored stream. Only random seeds unmount volumes: a run of those from seed 0 had no failure when it timed out, and left no count.

## Other exemptions of the simulator

| Check | Verdict |
|---|---|
| `StreamAudit`, retained messages after a restore without a cut (1823182c) | Right. The manual promises only what precedes the reported time, and a cut or an unsplit stream still needs the last record. With a wrong clock that time is unknown, so a split stream's are then not checked. |
| `PlacementChecker`, racks of a pinned stream | Right: balancing must not move it. It still needs three replicas. |
| `TieringChecker`, uploads of a compacted stream | Right: such a stream stays on the disks. Its stream was not checked at all before. |
| `Simulation.recover`, a replay that advances | A longer timeout, for which [a seed](2871-review-of-the-last-changes.md) shows the need. A stalled replay still fails after 29 s, and a slow one after 10 minutes. |
| `SlowNodePhase` | The time restarts at each new selection, and only before the first demotion. No seed requires the [demotion of a node that leads nothing](3883-slow-follower-not-demoted.md). |
| `KeyOrderConsumer`, a replay of a truncated child | It avoids the open `truncated-child-precedes-parent`, and only for sequences from before an interruption. |
| `SensorOperator`, a restore before cluster version 6 | It avoids [an open bug](3842-restored-shard-has-one-vote.md), which has no expected failure. |
| `MemoryChecker` | Each share need be equal only once. It [missed a planted leak](3844-seeds-mix-features.md). |
| `AgeChecker`, `OutcomeChecker`, `SilentSitePhase`, `UpgradePhase`, `GrowthScenario`, paused ages in `TieringChecker` | Stricter |
| `BackupChecker`, `TimeChecker`, `TransactionLossScenario`, `testkit` | As strict |

## Changed tests

| Test | Verdict |
|---|---|
| `RandomCommandsTest` | Its last assertion only requires that rare commands occur, so more seeds are stricter. It runs until they have occurred, and at least 60 seeds, where one change had left 12. |
| `UserBudgetTest`, `FloodPacingTest` | Each now requires what it had expected to fail, and more. The second counts publishes, and measures no latency. |
| `RetainedTableTest` | Its bound of 1,000 removals per task has moved to `RetainedExpiryTest`, for a device. A stream's deletion is checked only in slices of a size that the test passes. |
| `BacklogScanCostTest` | The same bound, for four filters. The fifth level is the expected failure. |
| `ClusterSnapshotTest`, `LoadBalancingTest`, `JwtTest`, `TransitionsTest`, `TransactionRoutesTest`, `GatewayBatchCheckTest` | Only signatures or added cases |

## Known issues

Each named open bug has its `expectFailure`, and each mark has a row. Eight marks are on rows outside the open bugs: `copied-cluster-shares-store`, `isolated-node-keeps-access`, `kafkajs-dials-killed-node`,
`restarted-consumer-needs-quorum`, `retained-quota-blocks-mqtt311-device`, `silent-coordinator-holds-request`, `stopped-reader-fills-disks` and `ticket-secret-impersonates`.

These left the open bugs without a complete fix:

| Row | What remains |
|---|---|
| Refused retained removals | All of it, as `full-removals-refuse-retained` in the fault model, on [an argument](3916-isolation-limits-that-stay-open.md#removals-while-mqtt-is-unavailable) |
| A transactional producer is forgotten after an hour | All of it. P3 now allows it, and [no answer changes](3780-producer-and-group-rows.md). |
| `late-batch-follows-newer-ones` | `wrong-timestamp-hides-batch-age`, in the fault model. Its dropped batch needs no fault, only old timestamps. |
| `flood-paced-per-connection` | A p99 of 430 ms, in a row without a test |
| `retained-removal-undivided` | [The search for a device's topics](3915-retained-removal-undivided.md), in no row |
| A group waits for a parent's lost records | The case before cluster version 5, in no row |

## Weaker promises

| Page | Now |
|---|---|
| Recovery | Copies of the disks hold everything acknowledged only if its objects have not been deleted since. A consumer that stores its own position may skip records. Both are open bugs. |
| Guarantees | A session may last up to 34 s longer behind a silent gateway. P3 has the hour above. |
| Security | A gateway's stolen key may "possibly stop" nodes. [Three cases](3963-gateway-values-out-of-range.md) were read in the code, and have no row. A gateway's lease ends connections, but closes idle sockets up to 10 s later. |
| Object store | After an accepted loss of all replicas, a shard's objects are deleted with its log start, and no longer kept until the stream's deletion. |
| Kafka | A topic with a new name can start above offset 0. An ordinary port can discard a batch with old timestamps. |
| Growth | A replay does not wait in a truncated child. |
| Events | An ending session's outcomes beyond 1 MiB become a gap, and a deleted stream's gap is an upper bound. |
| Limits | Budgets can be exceeded by a tenth, and a large publish can wait for 10 s. |
