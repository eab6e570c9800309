# Commands inherited the MQTT flags of their readings

**Found by:** the tester of clients and connectors (a model).

**Symptom:** A Kafka Streams dispatcher with default settings derived 50 commands from readings. 30 never arrived, because they
had the reading's QoS 0, subtopic or expiry. 10 were retained, and so repeated at every SUBSCRIBE.

**Cause:** The same headers describe how a message arrived and instruct how a record is delivered, and Kafka Streams copies
headers to derived records.

**Fix:** A gateway adds `mqtt.origin`: a hash of the published topic, and one of each header. `EffectiveHeaders` skips the listed
headers on a record of another topic, for every reader of the MQTT view. Rejected designs: a topic setting that enables the
headers breaks producers that set them as documented; stripping them in Produce rewrites batches and hides `mqtt.topic` from later
stages of a topology; naming only the stream misses a command in the reading's own stream, and a value that the producer changes
in place. Readings that were stored before the fix have no origin, so their copies still apply.

**Test:** `MessageMappingTest.shouldApplyOnlyCorrelationDataAndUserPropertiesOfCopiedHeaders` and
`shouldApplyHeadersThatProducerAddsToOrChangesInCopy`.

**Cost:** Up to 26 bytes for a reading with QoS 1, about 6% of one of 400 bytes. Leaving those unmarked would lower derived
commands from QoS 2 to 1. The header does not count towards the retained quota.

The session module's fixture encoded its Kafka commands with the gateway's encoder. The larger records raised the read count of
`BroadcastTest`, whose pages have 300 bytes, to 314 against a limit of 300. The fixture now leaves the header out, as a Kafka producer
does, so its records and the limit are unchanged.
