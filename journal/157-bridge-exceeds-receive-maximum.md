# An MQTT 5 Mosquitto bridge with a backlog never caught up

**Found by** the tester of clients (a model). After an outage, 977 of 2,000 readings never arrived, and the others were stored again at each
reconnect.

**Cause.** The bridge sends its QoS 1 state message outside its send quota and credits the PUBACK, so it has 1,025 unfinished publishes. The
gateway closed it with 0x93 before it had acknowledged them.

**Fix.** A connection whose first acknowledged publish is at QoS 1 may have one more. Tolerating any excess would fail Paho's
interoperability suite, which expects 0x93 for the 1,025th QoS 2 publish.

**Test.** `PublishTest.shouldAllowOneMorePublishAfterInitialQos1Message`.

**A larger excess.** Such a client was closed without its pending acknowledgments, and so resent the same backlog on every connection. The gateway now
discards its further packets, and sends 0x93 after those acknowledgments (`PublishTest.shouldAcknowledgeAcceptedPublishesBeforeDisconnectForReceiveMaximum`).
