# KafkaJS reported success for records that it never sent

**Found by:** the tester of clients and connectors (a model).

**Symptom:** After rolling restarts, 19,873 of 137,047 successful sends of default KafkaJS producers were not in the log.

**Cause:** When a stopping node closes its connections during a Metadata request, KafkaJS can give one broker object the id of
another. It then sends Produce requests without topics, and took the empty response for success.

**Fix:** A Produce request without a partition closes its connection. KafkaJS then discards that broker object and retries. An
error code was no option, because such a response has no field for one. One run of the tester's script lost 0 of 96,861 records.

**Test:** `ProduceHandlerTest.shouldCloseConnectionInsteadOfAcknowledgingRequestWithoutPartitions`. `ApiCoverageTest` and
`GuardCoverageTest` demanded a response to such requests, and now add a partition to them.
