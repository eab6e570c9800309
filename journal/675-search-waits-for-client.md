# A timestamp search waited for its client

**Found by** the tester of the Kafka fixes (a model). A repeated search took 67 ms instead of 1 ms. A client that was cut off while it searched
a node's share of 600 partitions delayed another client's search by 1.2 s.

**Cause.** ListOffsets skips the searches of closed connections with the check that journal 585 turned into a probe. Each search then held a slot of
`SearchQueue` until the client's TCP acknowledgment or the slot's timeout.

**Fix.** A search changes nothing, so it only checks for a close that has already arrived.

**Test.** `OffsetLookupTest.shouldSearchWhileClientIsUnreachable`, which failed without the fix.
