# A session with QoS 2 state in a lost shard could not publish

**Found** by a model tester. After a restore to just before a split, 9 of 24 meters never got a PUBREC.

**Cause.** The session listed the lost child among its open shards, and the gateway waited for that shard's answer to a probe.

**Fix.** A [cut](2700-restore-one-cut.md) excludes that, but `--latest` and an accepted loss do not. A connection is no longer told of [lost shards](2703-sessions-in-lost-shards.md).

**Cost.** A CONNECT is closed while the barrier that proves the loss is under way, once per shard and loop.

**Test.** `SessionRestoreTest.shouldStoreQos2PublishOfSessionWithOpenShardThatRestoredControllerLacks`.
