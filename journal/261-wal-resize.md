# Resizing the write-ahead log needed both sizes in memory, and a failed start did not exit

**Found by:** the tester of storage (a model).

**Symptom:** After `wal_bytes` was raised to 512 MiB with `-Xmx768m`, the node logged an `OutOfMemoryError` and neither started
nor exited.

**Cause:** The old ring stayed reachable, from the stack and from a gauge through the failure handlers of `Disk`. Picocli does not
catch an `Error`, and the loop threads kept the JVM alive.

**Fix:** The old ring is unreachable before the new one is allocated. A node whose stored log exceeds its direct memory exits with
code 2 and names the option. Any `Error` during the start halts the process.

**Test:** `DurablePositionTest.shouldReleaseOldRingBeforeAllocatingResizedRing`,
`ResourceBudgetTest.shouldNameDirectMemoryThatStoredWalNeeds`.
