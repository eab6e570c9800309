# Colliding names and unknown topic ids still stalled a node

**Found by:** a tester who reviewed the fix in [entry 264](264-colliding-kafka-names.md) (a model).

**Symptom:** After one request with 6,000 keys, other Kafka clients of the node got no response in 30 s. It took colliding names in
Produce, JoinGroup, Metadata or OffsetForLeaderEpoch, or any unknown topic ids in Metadata or DeleteTopics.

**Cause:** The check assumed one table of 2n + 1 slots. The codec preallocates for at most 1,000 elements and then grows the table.
The check also missed two APIs and the tables of responses, in which all unknown ids have the same name.

**Fix:** `RepeatedKeyCheck` charges every resize of both tables. The responses to topic ids are allocated at their full size, and such
a request has at most 10,000 topics, as one with names already had. The cost limit rose by half, so that all 352 tried series of 9,000
numbered names pass, by a model of the check.

**Test:** `RepeatedKeyCheckTest`; `ExpensiveRequestTest.shouldServeUnknownTopicIdsUpToLimit`.

**Limits:** The check assumes that a response lists its keys in the request's order, and does not charge the removal of denied keys.
