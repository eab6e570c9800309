# Publishes within a raised packet size stopped nodes

**Found by:** a tester who reviewed the fix in [entry 262](262-advertised-packet-size.md) (a model).

**Symptom:** With `max_packet_bytes` and `max_record_bytes` raised, one publish of 33 MiB stopped each node that received it. A gateway
with 384 MiB ran out of heap in two of four bursts of 11 or 15 MiB publishes.

**Cause:** Nothing compared the settings with the largest message between nodes, 32 MiB, or with the heap.

**Fix:** A gateway exits with code 2 if `max_record_bytes` exceeds 24 MiB, or is raised above 1/48 of its heap per thread. The message
names the heap that it needs.

**Test:** `ResourceBudgetTest.shouldRefuseRecordSizeThatGatewayCannotForward`.
