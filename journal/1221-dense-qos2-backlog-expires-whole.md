# A dense QoS 2 backlog expired whole after one drop

**Found by** the developer who fixed [1161](1161-uncommitted-expiry-reorders-qos2.md) (a model), by reading, and shown on the simulated runtime. No release had the bug.

**Cause.** Since [1160](1160-dropped-qos2-command-returns-out-of-order.md), a gateway waits for a commit after it drops an expired QoS 2 message. If the messages
expire at shorter intervals than a commit takes, the next one expired during every wait, and none was delivered.

**Fix.** Each time a deferred message expires, `ExpiryMargin` doubles a margin that starts at 1 ms, and the messages that expire within it share the next commit.
The next delivery ends the margin. The session shard's leader uses the same class.

**Test.** `DelayedDeliveryExpiryTest.shouldDeliverUnexpiredPartOfDenseQos2Backlog` fails without the margin, at the gateway and at the leader.

**Cost.** In such a backlog a message can be dropped before its expiry, by less than two commits, of which one would have passed before its delivery anyway.
