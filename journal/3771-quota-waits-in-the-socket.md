# Batches that waited for a quota filled the memory

This fixes `full-memory-drops-acks-0` ([3509](3509-quota-wait-in-full-memory.md)).

**Cause.** A Produce was read whole before it waited for its user's quota. Above the memory limit its connection was closed, and a producer with `acks=0` repeats nothing.

**Rule.** A request that may not start takes no more memory than is needed to know that.

**Fix.** While the memory of connections is half full, those of a user above its write quota read 1 KiB at a time (`ConnectionHandler.getMaxReadBytes`). A Produce joins the quota's queue with that much,
and TCP holds back the rest. At its turn it stays first in the queue until it is complete, for at most 1 s, so that its successor sees its charge.
3509 objected that the number of connections stays finite. It is bounded too: 4,096 connections with 1 KiB and a TLS record each take about half of the default limit.

**Rejected.** Pausing all of the user's connections needs no change of the transport, but stops that user's consumers too.

**Cost.** One more interface call for each read from any socket, which was not measured. A slow sender delays its own user's queue by up to 1 s for each request.
As before, a batch is discarded if its client has closed and it has waited for a minute.

**Test.** `AuthorizationTest.shouldStoreBatchesWithoutAcknowledgmentThatWaitForQuotaInFullMemory` stored 5 of 8 batches before the fix. 
On two processes with TLS and the default limit, 300 connections each sent 900 KB against a quota of 10 MB/s. 85 batches were stored before the fix, and all 300 in 26 s after it, in one run each.
