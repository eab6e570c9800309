# A gateway that learned of a stream late reordered publishes in it

**Found by** a tester who reviewed the ingest fixes (a model). With a gateway paused for 3 s during a stream's creation, 74 of 80 topics had
first occurrences out of order within the new stream. No release has this bug.

**Cause.** The leader of an `mqtt` shard refuses a topic of another stream, and fences the connection only in that shard. The gateway learned of
the stream before the refusal arrived, and appended later publishes there. The device then resent the earlier ones.

**Fix.** A publish to a stream that was unknown at one of the connection's pending writes waits until all of them are complete. A refusal closes
the connection first.

**Test.** `StreamCreationOrderTest`.

**Cost.** A busy connection drains its writes once for each new stream to which it publishes.
