# Three tests had lost scenarios

**Found by** the auditor of the tests (a model), who wrote none of them. It read the removed lines of the tests, checkers and models from dc5d4cc to be27a1b2,
per commit for newer files. Changes that only add lines were not searched. No restored scenario showed a bug.

## Restored

Each class passed 10 runs.

| Test | What had changed | Now |
|---|---|---|
| `UnavailableSourceTest` | [561](561-subscription-start-in-outage.md) tightened the assertions, but dropped six scenarios: a failover or restart after SUBACK, a delayed barrier, two filters with different starts, a restart before SUBSCRIBE, an unreachable shard that keeps committing, and a step back of the time. | All six are back, adapted to a SUBACK that waits for the shard. They accept no earlier message. |
| `StreamMemoryTest` | [525](525-client-id-flood.md) halved the rate of the burst. The old assertion fails at the old rate, where that fix refuses 900 of 3,900 client ids. | Both rates run, each with its exact count of admitted ids. |
| `ResendProbeTest` | The publish behind a resend went from QoS 2 to QoS 1. | A QoS 2 publish follows too. |

## Weaker, and left so

The old assertion contradicts a recorded change of behavior.

| Test | No longer required | Reason |
|---|---|---|
| `disk-verification.pml`, `DiskVouchingTest` | Two of three nodes recover from a common power loss without an operator. The model's safety assertion exempts fewer histories. | [133](133-copy-after-common-crash.md) |
| `ConnectionOrderTest`, `ConnectTest`, `WillTest` of the session module | A takeover from a frozen gateway is immediate, and publishes the will. | [520](520-stalled-gateway-takeover.md) |
| `UnavailableSourceTest` | A new filter gets its SUBACK during a shard's outage. | [561](561-subscription-start-in-outage.md) |
| `TopicRecreationIT` | No duplicates if the consumer has not committed. The old assertion passed its one run, but depends on the time of the first commit. | [180](180-cooperative-recreated-topic.md) |
| `OvertakenResendTest` | One record, which is now an expected failure. | [1320](1320-overtaken-qos2-resend-stored-twice.md) |
| `RandomScenario` | Writes through a node whose time stays ambiguous. | [1110](1110-simulator-demands-writes-with-ambiguous-clocks.md) |
| `DeviceSecurityIT` | The disconnect's reason is 0x87. It may be 0x89, and the next CONNECT must get 0x87. | [660](660-gateway-lease.md) |
| `StreamSettingsIT`, `DelayedCommandTest` | An expired command is stored. It must now be refused. | [505](505-slow-producer-clock-expires-commands.md), [1431](1431-stopped-producer-clock-drops-commands.md) |
| `AccessAdministrationIT` | The first answer to a wrong password is 401, and the first probe evicts a connection. | A node without the controller answers 503, and an idle timeout can free a slot. The final 401, an eviction and the success of every probe are required. |

## As strict or stricter

| Tests | Verdict |
|---|---|
| `AnnouncementModel`, `IncompleteBarriers`, `SubscriptionStartTest`, `SubscriptionStartChecker`, `AbandoningClient`, `MeterClients` | Stricter: the removed code was an exemption and its test. |
| `MissedStepTest`, `LogExportIT`, `ConnectionOrderIT`, `PipelinedPublishIT`, `StreamShardStateFuzzTest` | Stricter. |
| `CompactionTest`, `RatisConsensusLogTest`, `ClockSynchronizerTest`, `RetentionHealthTest`, `LostCommitTest` | The lines moved to fixtures or helpers, with the same limits. |
| `StreamCluster`, `StreamShardStateTest`, `UserAuthenticatorTest`, `CommandLineClientsIT` | New signatures, or a new exact value. |
| `MultipleLoopsTest` | The deleted case covered `FetchCursor`, which [583](583-stale-end-beside-records.md) removed. |
| `ConsumerProtocolMember` | The group can now expire. Of two owners with incomparable epochs, one must be fenced ([601](601-weakened-checks-restored.md)). |
| `VoterProgressTest` | The decision to transfer moved to `ControllerLinkFailureTest`. |
| `HeapSharesIT` | It waits for recovery after its own full collections, with the same limits. |
| `ClientConnectionTest`, `StreamMemoryTest` | The budgets grew with the charged sizes ([255](255-receive-buffer-capacity.md), [523](523-client-fence-keys-collide.md)). |

## Tests that fail without their fixes

| Journal | Temporary change | Failing test |
|---|---|---|
| 1421 | `OfflineShard` reverted | `LogExportIT`, at the export with a damaged snapshot |
| 1423 | The maximum reverted | `NodeConfigReaderTest.shouldNameInvalidKey` |
| 1424 | The check reverted | `ResourceBudgetTest.shouldRefuseSizeThatCannotBeStored` |
| 1434 | `ConnectivityMonitor` leaves a slow disk regardless of connectivity, as the earlier rule did | `ControllerLinkFailureTest.shouldLeaveSlowDiskOnlyForEquallyConnectedVoter` |
