# After a restore, some devices could never publish at QoS 2

**Found by** the author of the fix for [the skipped messages](630-restore-skips-new-messages.md) (a model), in a search for other state that two shards share. Of 40 devices that
first published at QoS 2 during a backup of five nodes, 9 were disconnected at each such publish after the restore.

**Cause.** The session shard's copy listed a stream shard as open for the session. The stream shard's older copy did not know the session and fenced
its publishes, and nothing opened it again.

**Fix.** A gateway sends `ReopenShards` before it ends a fenced connection. If that connection still owns the session, the session shard opens it again
in all its shards, with a fence that excludes that connection. The device is disconnected once. Marking the shards as not open instead would
leave packet ids unreleased in a shard that had lost nothing.

**Tests.** `AcceptedLossTest.shouldReopenSessionThatStreamShardHasLost` and `PublishTest.shouldReopenShardsBeforeFencedConnectionEnds`.
On real processes, all 40 devices then published.
