# Closed MQTT connections kept output outside the budget

**Found by:** the tester of the code review (a model).

**Symptom:** A gateway with 384 MiB ran out of direct memory after about 2,650 devices had disconnected during a delivery of 200
kB without closing their sockets.

**Cause:** A closed connection left `BufferBudget` at once, and its socket kept up to 256 KiB for 5 s.

**Fix:** The budget tracks closing sockets, and aborts the oldest before it closes any open connection.

**Test:** `BufferBudgetTest.shouldChargeUnsentOutputOfClosedConnections`.
