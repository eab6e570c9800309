# MQTT 3.1 refused unused bits in a SUBSCRIBE

**Found by** a model tester, by reading. A SUBSCRIBE with upper bits in its QoS byte closed the connection, although the manual says that unused flags are ignored.

**Cause.** `ControlDecoder` applied the rule of 3.1.1.

**Fix.** It masks those bits for 3.1.

**Test.** `Mqtt31Test.shouldAcceptUnusedFlags`.
