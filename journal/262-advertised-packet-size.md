# CONNACK advertised a packet size that could not be stored

**Found by:** a tester (a model).

**Symptom:** With `max_packet_bytes` of 4 MiB, a payload of 2 MiB got `Quota exceeded`.

**Cause:** `publish.max_record_bytes` is a separate limit, and nothing compared the two.

**Fix:** A node exits with code 2 and names the `max_record_bytes` that the packet size needs.

**Test:** `ResourceBudgetTest.shouldRefuseSizeThatCannotBeStored`.
