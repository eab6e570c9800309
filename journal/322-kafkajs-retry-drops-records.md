# Open: a KafkaJS retry drops records of a send to several partitions

**Found by** the second tester of the fixes (a model). With 1 to 5 records per send and rolling restarts, 451 of 325,410 records of successful sends
were not in the log. Idempotent producers lost 500 of 96,002 across kills.

**Cause.** `sendMessages.js` of KafkaJS 2.2.4 retries only the brokers that have not answered this send. If a refused partition's new leader has
answered for another partition, it sends nothing and reports success. No node has acknowledged those records, and none receives a request to refuse.

**Workaround.** With `retry: { retries: 0 }`, 0 of 325,300 were missing.

**Test.** `KafkaJsRetryIT`, whose case with the library's retries is expected to fail.
