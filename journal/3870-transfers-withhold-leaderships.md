# Recurring transfers withheld idle leaderships

**Found by** a model that tested real processes: with `wal_bytes = "16MiB"`, a slow link and a burst of 45 MB every 5 s, a restarted node that was in sync led only 27 of its 48 idle shards after 55 s.

**Cause.** [The steps of returning leaderships](3465-idle-shards-returned-at-once.md) restarted at every transfer to the node, so a shard needed 5 to 15 s without one.

**Fix.** A transfer only pauses the count. Counting only transfers to replicas outside the ISR was the other option, but a follower that keeps leaving one ISR would have withheld all other shards in the same way.

**Test.** `ShardLoopTest.shouldReturnIdleShardsBetweenRecurringTransfers`, which failed without the fix.

On real processes, the tester's case now has all 48 back after 25 s.
