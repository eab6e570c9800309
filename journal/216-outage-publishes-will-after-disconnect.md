# An outage published the wills of devices that had sent DISCONNECT

**Found by** a tester who followed up on earlier finds (a model). After 35 s without a quorum, all 20 devices that had sent UNSUBSCRIBE or a
first QoS 2 publish before DISCONNECT had their will published.

**Cause.** The DISCONNECT was deferred behind a call to the session shard, and the hold timeout cleared the deferred packets.

**Fix.** Every close applies a deferred DISCONNECT, unless an earlier packet of the client caused the close.

**Test.** `ConnectionEndTest.shouldApplyDeferredDisconnectAtHoldTimeout`.
