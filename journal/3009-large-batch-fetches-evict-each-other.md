# Consumers of large batches evicted each other

**Found by** a model tester. Sixteen Java consumers of 10 MB records on a link of 200 Mbit/s got 0 of 480 MB in 90 s. A node whose budget was below one batch never served it.

**Cause.** A Fetch always got its first batch, so a few responses exceeded `max_memory_bytes`. The node then closed connections that were draining, and each came back to evict another.

**Fix.** A first batch of over 64 KiB that exceeds the response's allowance needs a reservation before it is copied. `ReservationQueue` grants them in order, up to half of the budget, and always one.
A reservation protects its response until that is sent, has not moved for 5 s, or is 30 s old. A refused Fetch tries again every 20 ms until its deadline, and its connection remembers the batch's size, so that it reads no disk meanwhile.

**Test.** `LargeBatchFetchTest`.

**Cost.** One batch may exceed the budget. A stalled consumer of large batches delays the others by 5 s per turn.

**Not covered.** A Fetch that a site port forwards to another node arrives whole, without a reservation.
