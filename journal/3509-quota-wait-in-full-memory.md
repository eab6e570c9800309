# Batches with `acks=0` that wait for a quota are lost when memory is full

**Found by** a model, by reading ([3230](3230-testers.md)). Reproduced with 136 KiB for connections: of eight batches of 30 KB on eight connections, five were stored.

**Cause.** A request that waits for a quota stays in its receive buffer. Above the memory limit, the connections that stall the most bytes are closed.

**Not fixed.** No option was built.

| Option | Verdict |
|---|---|
| Close other connections first | A throttled user would disconnect users within their quotas, and would still be closed once its own requests fill the memory. |
| Start the request early | Enough connections would evade the quota. |
| Leave the request in the socket | It raises the number of connections that it takes. A node must still read, and with TLS decrypt, the start of each request to know that it waits, so that number stays finite. |

A producer with another `acks` repeats the batch, and the [guarantees](../docs/concepts/guarantees.md) promise nothing for `acks=0`.

**Test.** `AuthorizationTest.shouldStoreBatchesWithoutAcknowledgmentThatWaitForQuotaInFullMemory`, the expected failure `full-memory-drops-acks-0`.
