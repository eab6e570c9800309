# Metadata for more than 256 topic ids closed the connection

**Found by** the tester of the Kafka front end (a model). A Java consumer whose pattern matched 260 topics read nothing.

**Cause.** `RepeatedKeyCheck` took the empty names beside the ids for one repeated name.

**Fix.** In Metadata, a topic id is the key. The topic names of a Fetch no longer count either, since a client may repeat one for each run of its
partitions.

**Test.** `ExpensiveRequestTest.shouldServeMetadataForManyTopicIds`.
