# Open: remaining limits of earlier fixes

**Found by** the authors of those fixes (models), mostly by reading. Each now has a test that is expected to fail. No fix was tried.

| Bug | Cause | Test |
|---|---|---|
| `stale-metadata-misroutes-will` | `WillPublisher` resolves the stream by its own node's image. | `StaleWillRoutingTest` |
| `stale-metadata-discards-will` | It also authorizes by that image. | `AccessTest` in `session` |
| `equal-qos2-message-after-restart-dropped` | The packet equals a resend without DUP (143). | `ExactlyOncePublishTest` |
| `late-close-executes-deletion` | The request equals that of a waiting client (197). | `AbandonedRequestTest` |
| `sent-command-applies-after-timeout` | The controller does not know a command's deadline (198). | `CommandSubmissionTest` |
| `kafkajs-idempotent-retry-duplicated` | KafkaJS retries under a new sequence (78). The test replays its requests. | `IdempotentProduceTest` |
| `late-retry-gets-no-offset` | No batch is pinned once the producer table is a quarter full (155). | `IdempotentProduceTest` |
| `zero-produce-timeout-always-expires` | `timeout_ms` applies with `acks=1` too. | `ProduceHandlerTest` |
| `idle-hung-disk-passes-stop-check` | An idle voter misses no entry (321). The test covers only the voter's report. | `IdleVoterTest` |
| `bench-subscriber-reports-false-loss` | The audit counts readings from after the end of the subscriber's session. | `SubscriberTaskTest` |
| `last-snapshot-damage-stops-shard` | A snapshot is replaced only from a running replica (245). | `ScrubTest` |
| `large-partition-never-compacted` | A pass's index must fit in one entry (152). | `CompactionChunkLimitTest` |
| `failover-extends-member-timeout` | Heartbeat times are not replicated (187). | `CoordinatorFailoverTest` |
| `wildcard-resume-scans-whole-backlog` | The key cache cannot serve wildcards (100). | `BacklogScanCostTest` |
| `health-omits-drain-of-dead-node` | `nodes_dead` names no remedy. | `HealthTest` |

In the tests of the equal QoS 2 message, the late close and the KafkaJS retry, a client that needs the opposite answer can send the same bytes.
A fix needs more evidence from the client, which those tests must then supply.

With a `timeout_ms` of 0 or -1, release dc5d4cc also answered `REQUEST_TIMED_OUT`. It stored every such batch. Since journal 154, one that
waits in the queue of expensive batches is not stored.
