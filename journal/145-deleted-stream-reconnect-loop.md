# A refused QoS 2 resend closed the connection after a stream deletion

**Found by** the tester of MQTT ingest (a model). An MQTT 5 device got DISCONNECT 0x89 on each of 30 connections instead of PUBREC 0x87.

**Cause.** The refusal waits for releases in all used shards. `InboundPublisher` tolerated `STREAM_DELETED` only for the releases of a
PUBCOMP.

**Fix.** It tolerates it for the releases of a negative PUBREC too.

**Test.** `AuthenticationTest.shouldReleasePacketIdOfResentPublishThatIsNoLongerAllowed`.
