# A search for a retained copy in a deleted stream never ended

**Found by** a random seed that [deletes a stream under its subscribers](3844-seeds-mix-features.md). The seed never ended, because its simulated time stood still.

**Trigger.** A session has an unacknowledged retained message, its stream is deleted, and the session resumes at a leader that has not cached the message. The device then gets no later message, and the session loop spins.

**Cause.** A deleted stream reads as an empty page that ends at the selection's end offset. A search for copies has its position there, and ends only at `Long.MAX_VALUE`, so it repeated the same read. The expiry's two searches and a lost shard take the same path.

**Fix.** `Selection.getFinalOffset` gives the offset that ends each kind of read.

**Cost.** None.

**Test.** `RetainedTest.shouldEndSearchForCopiesInDeletedStream`, which times out without the fix. It has not been shown on real processes.
