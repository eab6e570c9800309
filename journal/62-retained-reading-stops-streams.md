# A retained reading stopped a Kafka Streams application

**Found by:** the tester of clients and connectors (a model).

**Symptom:** A windowed sum failed with `InvalidRecordException` at the first reading with RETAIN, and again at every restart. A
subtopic did the same for an output topic without MQTT topics.

**Cause:** Produce validated the copied `mqtt.retain` and `mqtt.topic` as if the application had set them.

**Fix:** `ProducedRecordCheck` and the retained table see only the effective headers; see
[60](60-commands-inherit-reading-flags.md).

**Test:** `MessageMappingTest.shouldAcceptCopiedRetainAndSubtopicInEveryShard`.
