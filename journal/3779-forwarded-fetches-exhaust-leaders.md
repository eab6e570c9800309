# Forwarded fetches stopped the leaders in the other sites

**Found by** a model tester, on real processes. With one node of a site dead, 800 consumers of 2 MB batches made two leaders with heaps of 512 MiB exit.

**Cause.** The forwarding node bounded the `max_bytes` of its fetches, but a first batch exceeds that. The leader gave each forwarded Fetch an unlimited allowance, and charged nothing.

**Rule.** The node that reads a record charges it, until the node that asked has received it.

**Fix.** `ForwardedMemory` gives these responses a budget with the allowances and reservations of [local ones](3009-large-batch-fetches-evict-each-other.md). A response of 4 KiB or more is followed in its lane by a `ClientQuery`, whose answer releases it.
Every build answers that message, so no format changes. A broken connection or 30 s releases it too.

**Cost.** Two small messages for each such response. The budget is half of `kafka.connections.max_memory_bytes`, in addition to it, and bounds what a leader sends to other nodes' clients in one round trip.
All sites share it, so a slow one delays the others' forwarded reads. A node that only relays a response does not charge it.

**Test.** `LargeBatchFetchTest.shouldReadNoMoreForAnotherNodeThanItsMemoryHolds` read 2 MB for a paused node without the allowance, against a limit of 350 KB.
With the tester's script no node exited, and every record was read within 40 s, in one run each with 512 and 256 MiB. In the first, the forwarding node still closed connections for memory at least three times.
