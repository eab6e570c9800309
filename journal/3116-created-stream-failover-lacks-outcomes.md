# A stream that was created during a failover lacked its first outcomes

**Found by** a model tester. With a paused session leader, 20 of 30 commands without a subscriber in new streams had no event.

**Cause.** A leader reported a stream from its first record only if it had seen the creation itself. Its successor started at a barrier, and answered that the earlier records had matched.

**Fix.** A session shard logs `MarkStreamsKnown` once it has started the streams that it knows. A new leader reports each later one from its first record.

**Cost.** An operation of cluster version 4 in each session shard when a stream with MQTT topics is created.

**Test.** `FinalOutcomeTest.shouldReportFirstCommandOfStreamThatIsCreatedDuringFailover`.
