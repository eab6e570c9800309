# Open: a subscription misses inherited retained messages that are replaced after its SUBACK

**Found by** the second tester of the fixes (a model). A slow subscriber got 4 of 1,000 such messages, and every replacement. Under load, 24 of 9,915
subscriptions across six stream creations got no retained message, against 0 of 4,783 without creations.

**Cause.** `SupersededMessageFilter` asks whether the new stream has changed a topic at all, and not whether it did so before the subscription's
start. Entry 169 covers replacements within one stream only.

**Not attempted.** A fix needs the offset of each topic's first change, the subscription's start in that shard, and the messages that entry 168
removes. An approximation could deliver a deleted retained message.

**Test.** `TopicTransferTest.shouldDeliverInheritedRetainedMessagesThatAreReplacedDuringScan`, which is expected to fail for inherited messages.
