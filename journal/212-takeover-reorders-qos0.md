# A fast reconnect stored a QoS 0 message before an earlier QoS 2 message

**Found by** the tester of MQTT ingestion (a model). The order was reversed for 59 of 60 devices.

**Cause.** A displaced connection cannot open a shard for QoS 2, and leaves that message to its successor. It still appended the QoS 0
messages behind it.

**Fix.** `SkippedPublishes` remembers the shards of skipped messages, and drops and counts later QoS 0 messages for those shards only.

**Test.** `ConnectionEndTest.shouldNotLetQos0OvertakeQos2PublishThatTakeoverSkips`.

**Cost and limits.** Those QoS 0 messages are lost instead of reordered.
