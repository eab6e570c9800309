# A will was published before its own connection's messages

**Found by:** seed 235 of the simulator, at commit b186c76f.

**Symptom:** a subscriber got a connection's will, and then that connection's first message.

**Cause:** a delayed, older CONNECT displaced a newer one before the leader had confirmed it, which made its will due. The leader then
changed. The gateway had heard nothing, and resent the CONNECT, which the next leader accepted.

**Fix:** a takeover discards the will of a connection that the leader has not confirmed, as every other close by the server does.
The [takeover barrier](384-takeover-ignores-disconnect-expiry.md) has since replaced that rule: a takeover keeps a will only if the old gateway
has answered after the confirmation.

**Test:** `ConnectTest.shouldDiscardWillOfConnectThatIsDisplacedBeforeItsConfirmation`.

**Cost:** a connection that is displaced before its CONNACK has no will, even if that CONNACK still reaches the client.
