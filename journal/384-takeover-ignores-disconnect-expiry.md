# A fast reconnect resumed a session that its DISCONNECT ended

Found by a tester who reviewed the fixes to connections, access and TLS (a model). MQTT 5 clients sent DISCONNECT with a Session Expiry Interval of 0, and at once connected
to another gateway without Clean Start. Of 60, 2 resumed their session, and 56 if an UNSUBSCRIBE preceded the DISCONNECT.

**Cause.** The CONNECT reaches the session shard first. The [late DISCONNECT](214-will-after-disconnect.md) discards the will, but its interval is ignored.

**Fix.** `TakeoverBarrier` lets a CONNECT displace a connection only once the old gateway has confirmed that no received packet needs the session.
The new gateway repeats its request meanwhile, so the leader stores nothing and the model of connection order is unchanged. After a failover or a reset
channel, the leader gives a live gateway 1 s to replay its connections. A gateway's id now names its node for that purpose.

**Cost.** A takeover's CONNACK takes one more round trip. It waits up to 5 s if the old connection's packets are blocked, and up to 4 s for a
[frozen gateway](520-stalled-gateway-takeover.md).

**Test.** `TakeoverTest` and `WillTest.shouldEndSessionIfConnectOvertakesDisconnectWithExpiryOfZero`.
