# An outage published a will if DISCONNECT followed over 64 KiB of waiting packets

Found by a tester who reviewed the fixes to connections, access and TLS (a model). During an outage of 35 s, devices sent UNSUBSCRIBE, 100 kB of QoS 0 messages and DISCONNECT.
All 20 wills were published, and none with 10 kB.

**Cause.** The gateway stops reading at 64 KiB of deferred packets. The hold timeout [applies a DISCONNECT](216-outage-publishes-will-after-disconnect.md) only if it has been read.

**Fix.** If reading is paused at the hold timeout, the gateway reads on and discards every packet until a DISCONNECT, the end of the input or 0.5 s of silence.
That also empties the client's send buffer. Nothing that it discards is acknowledged.

**Cost.** Such a connection is closed up to 5 s later. A DISCONNECT that has not arrived by then does not count.

**Test.** `ConnectionEndTest.shouldApplyUnreadDisconnectAtHoldTimeout`.
