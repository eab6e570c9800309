# A Mosquitto bridge lost a QoS 1 message that followed 20 QoS 2 messages

**Found by** a model, from a tester's remark on [entry 3990](3990-overtaking-exceeds-qos2-window.md). On real processes of the last release, without a fault, a stock bridge over MQTT 3.1.1 lost the QoS 1 message
that ended a burst of 20 QoS 2 messages. After 19 it lost none.

**Cause.** [Entry 63](63-bridge-drops-command-burst.md) limited only QoS 2 messages, since a receiver keeps no state for QoS 1. But Mosquitto discards both while it holds 20 exchanges.

**Rule.** No QoS 1 or 2 message is sent while the QoS 2 window is full. MQTT 5 clients had that rule already, since their two limits are equal.

**Fix.** `Receiver.hasRoomFor` checks both limits for QoS 1 too. QoS 1 messages still take no slot of the QoS 2 window.

**Cost.** Such a message waits for one PUBCOMP.

**Tests.** `DeliveryTest.shouldSendNoQos1MessageWhileQos2WindowIsFull` fails without the fix. `shouldKeepWithinQos2MaximumAcrossFailover` expected the lost message to be sent.
It now has a window of 2 and one more QoS 2 message, and still checks that QoS 1 takes no slot and that a failover keeps the count.
