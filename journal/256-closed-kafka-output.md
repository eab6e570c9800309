# Closed Kafka connections kept responses outside the budget

**Found by:** the tester of the code review (a model).

**Symptom:** About 370 connections that each sent a Fetch and a malformed frame, and did not read, exhausted the direct memory of
a node with 1 GiB.

**Cause:** A socket sends its queue for up to 5 s after `close`, while `KafkaConnection` charged 0 from the close on.

**Fix:** The output stays charged until the socket has closed. Above the limit, such sockets are aborted before any open
connection.

**Test:** `ClientConnectionTest.shouldChargeUnsentResponsesOfClosedConnections`.
