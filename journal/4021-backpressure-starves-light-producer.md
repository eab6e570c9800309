# A site port slowed light producers for the batches of other connections

**Found by** a model tester, on real processes. It is a regression of [3940](3940-held-batches-exhaust-small-heap.md). While bulk producers filled one link, a producer of 190 small records/s to another site got 17 to 26 acknowledgments/s.

**Cause.** Above a quarter of `max_held_bytes`, every producer without idempotence was limited to one request at a time, whichever connection held the bytes.

**Fix.** That applies only to a connection whose own pending batches exceed 1/64 of the bound, also with `acks=0`.

**Cost.** Some dozens of connections below that size can fill the bound together, and their batches are then refused. Under pressure, a producer of a healthy shard is still limited to about that size, at least 128 KiB by default, or one request per round trip.

**Test.** `ForwardedProduceTest.shouldNotSlowProducerForBytesThatAnotherConnectionHolds`. The tester's script was not run again.
