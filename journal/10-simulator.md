# 10: The whole-cluster simulator

## The problem

Each module had random fault tests, but against stand-ins for its neighbours, and the fault tests of
real processes manage about one fault in 20 seconds. Neither reaches what needs two or three faults at
the right moments in different modules.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What runs | `Node` and `GatewayRole`, configured from TOML as in production | Own wiring would drift from the real one. Config records built by hand break with every new component. |
| Clients | Small state machines on the real wire protocols | Stock clients have threads and read the system clock. |
| The reference log | Every committed record that any replica, fetch or Produce response shows; the first claim on an offset wins | A final read alone cannot see records that vanished, or that retention has deleted. |
| P1 | Search the synced sectors for the payload when the acknowledgment arrives | Waiting for a power loss at that moment. The search catches a missing `fsync` in the first seed. |
| Fault mix | A random subset of kinds for each seed | With all kinds at once, crashes end most other faults before they matter. |
| P5 and P6 | Phases of their own | Among overlapping faults, a disconnect or an unreadable shard is usually legitimate. |

The first version cost 0.20 CPU-seconds per seed, and 6,000 seeds found nothing. Deliberate bugs showed
why: four of them survived 400 seeds. These changes doubled the cost, to about 0.4 s, and found every bug below:

- faults that strike within 10 ms of a metadata change, and so inside elections and ISR changes;
- up to three times the load, twice the faults, and very short timeouts in 30% of the seeds;
- a swap of available and unavailable nodes, and partitions from only the storage nodes or only the voters;
- devices that stay away for seconds, wills, unsubscribes, streams that come and go.

They were added in two batches, so the gain of each by itself is unknown. The profile is flat: the event
queue takes 8%, and no other method more than 4%.

## Bugs found

| Symptom | Rate | Cause | Fix and test |
|---|---|---|---|
| P4: OffsetFetch returned 424 after 428 was acknowledged | 1 in 4,000 | A former coordinator's commit reached the controller after its successor's. Both carried the same generation. With retention, the group could have fallen off the log. | The controller refuses a commit submitted before the live storage nodes last changed. `CoordinatorFailoverTest` |
| Convergence: retained records stayed unreadable | 2 in 2,000 | Replicas cut segments at different entries. Repair asked for the first damaged entry, which the peers had deleted, and gave up on the rest. The same damage stalled a follower's catch-up. | A peer answers from its oldest entry, which splits the damaged segment. `RecoveryTest` |
| P5: writes did not resume when a second node returned | 1 in 4,000 | After several disk replacements, a voter that had missed them gave the next disk a generation below one that another voter remembered. The node's next plain restart counted as a lost disk. | Each incarnation lifts the generation above all earlier ones. `DiskIdentityTest` |

For the first, a per-group record of the last committing node would refuse fewer commits. It was not worth
the state: a refused commit is retried once, and only when a storage node dies or returns.

No seed lost an acknowledged message or duplicated one.

## The first 100,000 seeds

A sweep of 32,000 seeds came first, and then seeds 0 to 99,999 on `1ffdbe1`, of which 9 failed. Bugs at 1 in 10,000 are invisible
to the 1,000 seeds of CI. None lost or duplicated a record in the log.

| Symptom | Rate | Cause | Fix and test |
|---|---|---|---|
| An idempotent producer got `OUT_OF_ORDER_SEQUENCE_NUMBER` | 2 in 32,000 | A deposed, isolated leader lacked its successor's batches. A stock client would have started a new epoch and could have written twice. | The leadership is confirmed first. `IdempotentProduceTest` |
| A shard never committed again | 1 in 32,000 | The leader's only copy of an uncommitted entry had a flipped bit. It could not send the entry, and had the longest log. | It gives up its vote. `RecoveryTest` |
| A healthy node was not ready | 2 in 32,000 | Readiness included the limit on uncommitted bytes. | It no longer does. `CommitTest` |
| A subscriber got a message live, and then as retained | 2 in 100,000 | A SUBSCRIBE that found no retained message did not log its call number, so its replay after a failover scanned. | A new subscription always logs it. `RetainedTest` |

These were the simulator's own. The corrections were made by the author of this section (a model).

| Seeds | What was wrong | Change |
|---|---|---|
| 39968, 63726 | A restarted member's former id expired during the P6 phase. | The phase waits until no such member exists. |
| 90020 | The survivor had not reconnected after a partition, and left the ISR after the recovery had ended. | The phase waits for every connection to a leader. |
| 79115 | The survivor lagged until 3 s after its disk had been slowed. An operation that outlasted the repair is inferred. | The phase waits for that time. |
| 48009, 88917, 95478 | A follower with 256-byte chunks advanced steadily, but more slowly than the log grew. | Its advance counts as progress, for at most 10 minutes. |
| 5615, in the earlier sweep | A progressing scan of a long compacted topic counted as one slow request. | It is timed from its last record. |

With these changes and fixes, all of seeds 0 to 99,999 passed on `ecbc857`, in one run of about 5 minutes on 256 cores.
The [coverage file](10-simulator-coverage.tsv) is now that of [a later run](30-secured-fault-audit.md). These are the same seeds
that guided the corrections, so fresh ones may still fail at a rate near 1 in 100,000.

## Failures that were the simulator's own

| Failure | What was wrong |
|---|---|
| A consumer was out of range | It had been expelled during a partition, and its group had moved on. A reset now counts once a later commit proves the membership. |
| The survivor could not serve, or the returning node could not vote | That node also had a flipped bit, which makes two faults. The P5 phase now picks undamaged nodes. |
| A device was disconnected when another node was lost | Its own gateway had lost power earlier, and it had not yet noticed. Recovery now pings. |
| Catch-up and backlogs took over 29 s | Chunks of 256 bytes and inboxes of 2 are slow. Timeouts now measure the lack of progress. |
| A node stayed down | It stopped for a failed `fsync` just after the last repair. |
| A scenario's flipped bit was never noticed | No read of records touched it. The scenario now damages every sector of the segment. |

## Deliberate bugs

Each was a temporary patch, run from seed 0 until the first failure. The seeds are those of the day, since
any change to the code changes their course. "Crash" is a production invariant, usually a truncation below
the commit index. Rows marked * survived 400 seeds of the first version.

| Bug | Seed | Caught by |
|---|---|---|
| A follower acknowledges before `fsync` | 0 | P1 |
| The leader counts its own unsynced entries | 1 | P1 |
| No `fsync` of the write-ahead log | 0 | P1 |
| No `fsync` of segments | 3 | convergence |
| One replica is a quorum | 0 | P1 |
| An election ignores log length | 8 | crash |
| An election ignores the last epoch * | 613 | crash |
| One vote elects * | 86 | crash |
| A voter accepts entries of an older epoch | 37 | convergence |
| A damaged replica keeps its vote | 33 | crash |
| An older disk is not recognized | 33 | crash |
| An ISR change without a joint quorum * | 289 | crash |
| Truncation does not roll back the state | 30 | P1 |
| PUBCOMP before the release is committed | 20 | P1 |
| No connection-epoch fence | 32 | P3 |
| A snapshot omits held packet ids * | 49 | P1 |
| A snapshot omits producers | 12 | protocol |
| A duplicate Produce is answered before the original commits | 45 | P1 |
| A gateway's resend is not deduplicated | 0 | P6 |
| PUBREL before the PUBREC is committed | 12 | P3 |
| PUBLISH before its inbox entry is committed | 4 | crash |
| A gateway's position is ignored after a failover | 1 | P3 |
| SUBACK before the commit | 36 | P3 |
| The latest offset without confirmed leadership | 81 | P2 |
| Retention ignores groups | 6 | P2 |
| Retention ignores sessions | 63 | P3 |
| OffsetCommit is answered before the controller commits | 87 | P4 |
| An isolated survivor serves nothing | 9 | P5 |
| Entry checksums are not verified | 1 | P2 |

The election and ISR bugs need the most seeds, because the controller removes a lagging replica within
seconds. The [models](11-models.md) are the better tool for those rules.
