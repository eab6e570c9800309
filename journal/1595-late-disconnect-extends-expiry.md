# A gateway's partition extends session expiry and cancels due wills

**Found by** the tester of the session fixes (a model). A gateway was cut off for 12 s while all shards stayed writable. Its 20 devices (expiry 8 s, will delay 60 s) lost their connections
and stayed away for 18 s. All resumed their sessions, and no will was published. Without the partition, all sessions ended and all wills were published.

**Cause.** This is a regression of [the fix for storage outages](1524-storage-outage-expires-sessions.md). It adds the whole age of a disconnect's report to the expiry,
assuming that the device could not have resumed meanwhile. That is false if only its gateway was cut off and it can reach another.

**Open** as `late-disconnect-extends-expiry`. The shard receives the same messages for a device that stayed away as for one whose attempts all went to the failed nodes, so it must give both the same answer.
It keeps the session, because the other answer loses acknowledged commands.

**Failed attempt.** The report's age extended the expiry only if the shard had an outage or a change of leader during it. The tester's script then found no resumed session and all 20 wills.
But [devices that could reach no other gateway lost their sessions](1760-cut-off-gateway-loses-sessions.md), so the change was undone.

**Test.** `WillTest.shouldEndSessionAndPublishWillDespiteLateDisconnectReport` is expected to fail, with a cut-off gateway and with a paused leader.
The earlier fix had removed the second case from `WillTest`. To pass that one too, gateways would have to report failed attempts to connect.
