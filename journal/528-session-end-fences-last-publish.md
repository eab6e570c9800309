# The end of a session dropped its last QoS 2 message

**Found by** the author of [the takeover barrier](384-takeover-ignores-disconnect-expiry.md) (a model), on real processes. Clients sent a QoS 2 message, a QoS 0 message and
a DISCONNECT with a session expiry of 0 together. All 60 QoS 0 messages were stored, but only 54 of the QoS 2 messages before them.

**Cause.** The session shard closed the session in its stream shards at once, which could overtake the gateway's publish and fence it.

**Fix.** That close waits for the connection's drain.

**Test.** `TakeoverTest.shouldKeepEndedSessionOpenInStreamShardUntilItsPublishesAreStored`.

**Limit.** It has [the bounds of the drain](520-stalled-gateway-takeover.md). A message that is fenced is never acknowledged.
