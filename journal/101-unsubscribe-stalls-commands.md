# UNSUBSCRIBE during a broadcast stopped a device's commands

**Found by** the tester of delivery (a model). About 800 of 1,000 connected devices that changed their filters during a broadcast got no
later command until they reconnected.

**Cause.** A session's own cursor waits behind its queued records, and only taking those records started the next refill. UNSUBSCRIBE
and expiry remove them instead. The cursor then stayed, and live routing skipped the session in that shard.

**Fix.** UNSUBSCRIBE resumes the session's backlog, and so does a turn of the `QueueReader` that finds no record.

**Test.** `BroadcastTest.shouldDeliverCommandsAfterUnsubscribeDuringBroadcast`.
