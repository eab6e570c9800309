# A Mosquitto bridge lost most QoS 2 commands of a burst

**Found by:** the tester of clients and connectors (a model).

**Symptom:** 159 to 180 of 200 acknowledged commands never reached the chargers behind a default Mosquitto bridge.

**Cause:** An MQTT 3.1.1 client cannot state a Receive Maximum, and got up to 4,096 unfinished messages. Mosquitto acknowledges
and discards the QoS 2 messages above 20.

**Fix:** A 3.1.1 client gets at most 20 unfinished QoS 2 messages (`qos2_send_maximum`). QoS 1 keeps its window, because a
receiver holds no state for it.

**Test:** `StreamSettingsIT.shouldSendAtMostTwentyUnfinishedQos2Messages`, and
`DeliveryTest.shouldKeepWithinQos2MaximumAcrossFailover`.

**Cost:** One 3.1.1 subscriber gets at most 20 QoS 2 messages per two round trips and a commit, unless the setting is raised.
