# Open: a fast reconnect resumes a session that its DISCONNECT ended

Found by a tester who reviewed the fixes to connections, access and TLS (a model). MQTT 5 clients sent DISCONNECT with a Session Expiry Interval of 0, and at once connected
to another gateway without Clean Start. Of 60, 2 resumed their session, and 56 if an UNSUBSCRIBE preceded the DISCONNECT.

**Cause.** The CONNECT reaches the session shard first. The [late DISCONNECT](214-will-after-disconnect.md) discards the will, but its interval is ignored.

**Why it is open.** The CONNACK, with Session Present, has been sent by then. It would have to wait for the old gateway.

**Test, expected to fail.** `WillTest.shouldEndSessionIfConnectOvertakesDisconnectWithExpiryOfZero`.
