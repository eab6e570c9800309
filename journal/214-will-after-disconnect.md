# A will was published after a normal DISCONNECT

**Found by** the tester of MQTT ingestion (a model). A client that sent UNSUBSCRIBE and DISCONNECT and reconnected at once caused 92 to 94
wills in 100 connections.

**Cause.** The new CONNECT reached the session shard first, and the takeover made the will due. The gateway did not report a DISCONNECT that
it handled after the takeover, and the leader ignored one that arrived after it.

**Fix.** The will already waits for the old connection's drain. The gateway now reports a normal DISCONNECT before it ends the drain, and
the leader then clears the due will.

The tester's script then showed no will, but only 360 of 400 CONNECTs were accepted, because the client outpaced its drains. Such a
client now waits for its CONNACK instead (`shouldDelayConnackInsteadOfRefusingReconnectsThatOutpaceDrains`).

**Test.** `WillTest.shouldApplyDisconnectThatIsHandledAfterTakeover` and `shouldDiscardWillIfConnectOvertakesEndOfConnection`.

**Limit.** The will was still published if the old gateway [stalled](520-stalled-gateway-takeover.md).
