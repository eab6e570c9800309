# A takeover or a gateway's shutdown published the will after an unread DISCONNECT

**Found by** a tester who reviewed the fixes to connections (a model). While some stream shards were unavailable, 50 devices sent 1,025 QoS 1 publishes, 100 kB at QoS 0
and DISCONNECT. A reconnect through another gateway then published 24 wills, and so did SIGTERM to their gateway. With 10 kB, neither published any.

**Cause.** Only the hold timeout [read on to a DISCONNECT](385-unread-disconnect-publishes-will.md) behind 64 KiB of deferred packets.

**Fix.** The timeouts of a takeover and of a release read on too. The drain of a displaced connection with a will lasts until that has ended.

**Cost.** Such a connection is closed up to 0.5 s later, and a DISCONNECT that has not been read by then does not count. The hold timeout's 5 s would discard
more QoS 0 messages of a device that is still publishing.

**Test.** `ConnectionEndTest.shouldApplyUnreadDisconnectAtTakeoverOrRelease` and `TakeoverTest.shouldHoldWillUntilOldGatewayHasReadItsInput`.
