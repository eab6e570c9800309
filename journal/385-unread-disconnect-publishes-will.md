# Open: an outage publishes a will if DISCONNECT follows over 64 KiB of waiting packets

Found by a tester who reviewed the fixes to connections, access and TLS (a model). During an outage of 35 s, devices sent UNSUBSCRIBE, 100 kB of QoS 0 messages and DISCONNECT.
All 20 wills were published, and none with 10 kB.

**Cause.** The gateway stops reading at 64 KiB of deferred packets. The hold timeout [applies a DISCONNECT](216-outage-publishes-will-after-disconnect.md) only if it has been read.

**Why it is open.** The close would have to read and discard the rest of the input before it detaches the session. That was not implemented,
and would not cover a DISCONNECT that is still in the client's send buffer.

**Test, expected to fail.** `ConnectionEndTest.shouldApplyUnreadDisconnectAtHoldTimeout`.
