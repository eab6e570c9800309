# Wills added tombstones without a limit

**Found by** a reviewer of the limits (a model). While a shard of `mqtt` was unavailable, each empty retained will on a new topic of a later stream left a tombstone in memory.

**Cause.** Other records are refused at the limit of pending tombstones. Wills were exempt, because a refusal dropped them.

**Fix.** The shard refuses such a will too, and `WillPublisher` repeats it every second. It stays due in its session shard, whose memory is bounded.

**Cost.** At that limit, a retained will on a topic without a message waits for the shard of `mqtt`, and so do its client's next publishes.

**Tests.** `RetainedTransferTest` and `WillTest.shouldRepeatWillWhileItsShardHasNoRoomForTombstones`.
