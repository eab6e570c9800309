# Results of unconfirmed leads

Developers and testers (models) reported these without a reproduction.

| Lead | Result |
|---|---|
| `WillPublisher` drops a will on `OWNERSHIP_EXPIRED` | Refuted. `ShardBatchHandler.passClientFence` exempts a session shard's publishes from that verdict: `ConnectionOrderTest.shouldAppendWillWhoseEndEpochIsBelowFloor`. |
| franz-go gets `UNKNOWN_TOPIC_ID` after a topic is created again | Not reproduced. By [its pull request 1427](https://github.com/twmb/franz-go/pull/1427), the client fails such a topic until the application purges it. `docs/reference/kafka.md` states the exception. |
| librdkafka reports success without an offset | Unsettled: time ran out before a reproduction. It is the documented result of retrying a batch older than a producer's last five, but the observed batch is not known to be one. |
| A producer without idempotence reorders records under faults | Unsettled: time ran out before a reproduction. The client's own retries can do that, as can `followed-redirect-refuses-next-batch` and `identical-batch-passes-as-retry`. |

Confirmed leads have their own files: [1170](1170-expired-command-duplicates-records.md), [1202](1202-sequence-bound-after-wrap.md), [1203](1203-identical-batch-passes-as-retry.md),
[1222](1222-readable-message-clears-fallback.md), [1280](1280-wait-timeout-exit-code.md) and [1281](1281-slow-controller-disk-delays-commits.md).
