# Replacing a subscription dropped its pending messages

**Found by** the tester of delivery (a model). A device with 1,000 queued QoS 1 messages subscribed again with QoS 0, and got 128.

**Cause.** Queued records and backlogs were matched against the subscription's current options. The records then looked like QoS 0
messages that had arrived while the session was offline. No Local could drop them too, and so could the next disconnect.

**Fix.** The new operation `ReplaceSubscription` keeps the previous options, with the queue sequence and the offsets up to which they apply.
If a subscription is replaced again before it has caught up, the pending records get the higher QoS, and No Local only if both had it.
That bounds the state. Old logs replay as before.

**Cost.** 16 bytes for each shard in which the session is behind. Session snapshots have version 5.

**Test.** `BroadcastTest.shouldDeliverPendingMessagesWithTheOptionsOfAReplacedSubscription`.
