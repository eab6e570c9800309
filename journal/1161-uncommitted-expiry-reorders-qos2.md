# A QoS 2 command that a failed leader had dropped is delivered after a newer one

**Found by** the developer who fixed [1160](1160-dropped-qos2-command-returns-out-of-order.md) (a model), by reading, and shown on the simulated runtime only.

**Cause.** `Dispatcher` logs the drop of an expired entry and sends the following ones before its commit. If the leader and the gateway fail within that commit,
nothing replays the drop, and the next leader takes the entry as an exchange that may have started.

**Fix.** After it drops an unsent QoS 2 entry, for any reason, `Dispatcher` sends the connection nothing until that is committed. Consecutive drops share a commit.
The wait alone would starve a dense backlog, so it uses the gateway's [`ExpiryMargin`](1221-dense-qos2-backlog-expires-whole.md).

**Test.** `DelayedDeliveryExpiryTest.shouldKeepOrderIfLeaderAndGatewayFailBeforeDropOfQos2MessageIsCommitted` was the expected failure.

**Cost.** One commit of delay after each run of dropped QoS 2 messages.
