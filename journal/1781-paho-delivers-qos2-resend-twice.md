# Paho Java over MQTT 5 delivers a resent QoS 2 message twice

**Found by** the tester of the clients (a model), and confirmed by a fixer (a model) against a mock broker. One PUBLISH, a reconnect to the same session and a resend with DUP
caused two calls of `messageArrived` in Paho 1.2.5.

**Cause.** The client delivers each PUBLISH, even if its packet id still awaits PUBREL. MQTT forbids that second delivery.

**Still open** as `paho-delivers-qos2-resend-twice`, a client bug. A server without the PUBREC cannot tell whether the PUBLISH arrived, so omitting the resend would lose messages.

**Test.** `PahoResendIT`, expected to fail.
