# An independent check of the fixes for the known losses

The tester is a model that wrote none of these designs. The README of 0a980aa listed 54 losses and wrong answers, 34 of them Onelog's own.

## The 34 rows

*Same* means that 0a980aa marks the test's scenario and assertion with `expectFailure`. *Run* means that today's test was compiled against 0a980aa, with renamed APIs mapped back, and failed there at that assertion.

| Row | Test | On 0a980aa | Case that remains |
|---|---|---|---|
| `older-java-member-keeps-position` | `ConsumerProtocolTest.shouldSkipNothingIfMemberCommitsOldPositionInRecreatedTopic` | run | |
| `recreated-topic-position-outside-group` | `RecreatedTopicMembersTest.shouldContinueOffsetsForConsumerOutsideGroup` | run | a topic that no group has used |
| `commit-after-seek-refused` | `ConsumerProtocolTest.shouldStorePositionOfMemberThatSeeksOnlyInRecreatedTopic` | run | |
| `former-member-commit-refused` | `RecreatedTopicMembersTest.shouldAcceptEveryCommitAndSkipNothing` | run | |
| `stream-deletion-repeats-qos2` | `DeletedStreamResendTest.shouldNotDeliverResentMessageAgainAfterCrashOfItsGateway` | same | |
| `owned-partition-commit-refused` | `AssignmentEpochTest.shouldAcceptOlderEpochAtNewCoordinator` | same | |
| `unsent-qos2-counts-as-started` | `InDoubtExchangeTest.shouldExpireEveryUnsentEntry` | same | a shared member's leases in doubt |
| `overtaken-qos2-resend-stored-twice` | `OvertakenResendTest.shouldStoreOvertakenResendOnce` | same | |
| `slow-clock-passes-after-outage` | `CommandExpiryTest.shouldDeliverCommandOfSlowClockAfterOutage` | run | |
| `expired-record-fails-batch` | `AppendTimeTest.shouldStoreDelayedRecordInBatchWithExpiredRecord` | same | |
| `unmeasured-outage-counts-toward-expiry` | `SessionClockTest.shouldExcludeOutageOfShardAloneOnDiskReserve` | run | |
| `restart-publishes-will-early` | `OutageExpiryTest.shouldPublishWillExactlyIfSessionEndsAfterDowntime` | run | |
| `reserve-use-defers-expiry` | `SessionClockTest.shouldNotResumeExpiredSessionAfterRollingRestartOnDiskReserve` | run | |
| `slow-commits-delay-expiry` | `OutageExpiryTest.shouldExpireSessionDespiteSlowCommits` | same | |
| `refused-connect-ends-session` | `ConnectTest.shouldCloseWithoutConnAckWhileSessionShardIsUnavailable` | run | Clean Start before a lost CONNACK |
| `retry-overtakes-refusal` | `ConnectionEndTest.shouldReportUnansweredConnectAsLostConnection` | run | Session Present after a lost CONNACK |
| `missed-step-ages-commands` | `MissedStepTest.shouldNotAgeMessageOfLeaderThatMissesStepAndReturnsWithAllVoters` | same | |
| `unconfirmed-step-delays-expiry` | `MissedStepTest.shouldAgeMessageFromAfterStepWhileShardHasNoLeader` | same | |
| `corrected-step-restarts-expiry` | `ClockSynchronizerTest.shouldAgeMessageFromRepeatedIntervalByItsFirstPass` | same | |
| `suspended-cluster-extends-expiry` | `ElapsedTimeTrackerTest.shouldCountSuspensionWhileAnyNodeKeptRunning` | run | a pause of all hosts |
| `test-restore-replaces-unreachable-node` | `NetworkMessengerTest.shouldRefuseCopyWhileOriginalIsUnreachable` | same | |
| `lost-move-to-added-nodes` | `LostCommitTest.shouldNotElectEmptyReplicaAfterControllerHasLostTargetNodes` | same | |
| `initial-nodes-lower-replication` | `InitialNodeCountIT.shouldCreateRequestedReplicas` | same | |
| `followed-redirect-refuses-next-batch` | `ProduceHandlerTest.shouldAppendNextBatchAfterRedirectedOneWasAbandoned` | same | |
| `producer-history-ends-with-retention` | `IdempotentProduceTest.shouldNotAppendRetryWithNewTimestampAfterRetentionHasDeletedBatchOfIdleProducer` | run | a producer forgotten after 7 days |
| `accept-loss-recovers-embedded-entry` | `DamagedSegmentTest.shouldNotRecoverEntryWithIndexOfDestroyedHeader` | same | |
| `zeroed-entry-passes-as-padding` | `DamagedSegmentTest.shouldNotTakeZeroedEntryForPadding` | same | |
| `lost-pass-result-drops-compacted-records` | `DamagedCompactionPassTest.shouldKeepCompactedRecordsWithoutPassResultAndSnapshot` | same | |
| `will-above-quota-removes-retained` | `RetainedQuotaTest.shouldRetainWholeWillAboveEveryLimitAfterItsRecordIsDeleted` | run | |
| `retained-replaced-during-slow-scan` | `RetainedTest.shouldDeliverReplacedMessagesWhoseRecordsRetentionHasDeleted` | run | |
| `copied-command-headers-apply` | `CopiedCommandHeadersTest.shouldAcceptCopiedSubtopicInTemplateWithoutWildcard` | same | valid copied headers apply |
| `control-character-escape-ambiguous` | `DisallowedCharacterTest.shouldRefuseTopicNameBeforeAnyAcknowledgment` | run | |
| `interrupted-tail-counts-offsets` | `TailOffsetSearchTest.shouldFindRecordsBeforeGapFromTokenAlone` | same log and expected offset, but the token's API is new | |
| `group_removed` miscounts | `UnreadReportsTest`, and the scenario `unread-reports` | a script on five processes failed | |

The two rows on CONNECT lose only the false refusal. What the CONNECT has done stays, as `unanswered-connect-takes-effect`.

## The other 20 rows

Each has a test that asserts the behavior in [the list](../docs/reference/known-issues.md), and none turned out to be Onelog's own. `retry-across-upgrade-refused` is fixed anyway.
The assertions and the stated evidence were read. Kafka and Mosquitto were not run again.

## Replaced tests

Every test that was removed or renamed between 0a980aa and 63230a99 was listed, and every changed assertion compared.

| Tests | Verdict |
|---|---|
| Refusals of stale positions, old records and forgotten producers; CONNACK 0x88 and 0x89; send limits; receipts; altered deliveries; order without idempotence; session ages by cluster time | They contradicted a decided contract. Their successors assert exact outcomes. |
| `UnavailableSourceTest`, a deferred start | **Weaker**: it accepted a record from before the SUBSCRIBE. The cursor now stays until routing has passed its start, and the old assertion is back. |
| `StreamMemoryTest`, 3,000 or 3,001 fences | **Weaker.** With a constant network delay it requires 3,000 again. |
| `SessionClockTest.shouldExcludeOutageOnDiskReserve` | **It passes on 0a980aa**, because it stops the voters too. A variant with separate voters fails there. |
| `AgeChecker`, nodes without metadata | **Too wide.** It now exempts only voters while all run without their volumes. |
| `FaultScenariosTest`, seeds 1 to 4; `TailOffsetSearchTest`; `ReserveFileTest` | As strict: every seed is checked in full, the bound on bytes moved into a helper, and `VoterFullDiskTest` uses a real file system. |
| `CompactionRemovalTest.shouldFreeChunksOfFailedPass` | Another contract: the copies stay, and the next pass continues them. |
| The script for the will of a refused CONNECT | **Vacuous**, since a pause refuses nothing now. Its replacement also sends wills above their quota, and requires both refused and unanswered connections. |
| 54 scripts with `cluster init`; one that tops up a nearly full disk | Only their set-up differs. |

The tester changed two simulator rules, which another model has yet to review. `RollbackPhase` lets the absent nodes reconnect before a node with a lost last sync starts.
`AgeChecker` takes a reboot of all hosts for undecidable if the cluster had not yet followed a step back to the true time.

One new time constant affects an answer: a session can end up to `SessionClock.MAX_LEAD_MS` early if its leader's clock has a wrong rate. The other new constants bound waits, logging or memory.

## Real processes

| Check | Size | Result |
|---|---|---|
| Session expiry, wills, CONNACK, QoS 2 in both directions, and commands with timestamps up to a day wrong | 7 faults, up to all nodes; 1,013 sessions, 9,295 commands, 17,394 readings, 1,764 resends | clean |
| Java consumers of both group protocols | 9 faults, 36,650 commits | clean |
| A Kafka Streams dispatcher that lags by more than the expiry | 200 commands | all delivered, and none after its expiry |
| Slow retained scans, and wills at their quota | 10 faults in two runs; 9,000 retained and 136,618 live deliveries | clean after the fixes below |

## Finds

| Find | Shown by | Fix |
|---|---|---|
| Adding shards after an accepted loss stopped every node | a new scenario, then real processes | [2222](2222-added-shard-stops-its-nodes.md) |
| A publish was acknowledged at the commit of a retained copy | a random seed | [2402](2402-acknowledgment-at-commit-of-copy.md) |
| A read of retained copies was merged with reads of payloads, and starved them | a random seed | `LogReadQueue` |
| A slow scan lacked 2 of 300 retained messages | real processes, once | not seen again after commit 4c6e08a5, which has two candidate fixes |
| Elapsed time lost 31 s after two steps and a restart | a new scenario | `ElapsedTimeTracker` |
| `node wait` never ended in one of 124 scripts | real processes | [2400](2400-late-endpoint-misses-connection.md), presumably |
| Retained copies were lost with an object store | random seeds | commit f9acc6f6 |
| A group on a site port rebalanced after a pause | a random seed | commit 6d83b025 |

On 9ac31508, 123 of the 126 reproductions pass. The other three concern keep-alive 0, Sparkplug's order and DescribeLogDirs.
