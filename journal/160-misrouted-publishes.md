# 160: A cut-off gateway stored a new stream's messages in `mqtt`

**Found by** the tester of ingest (a model). With its link to the controller's leader cut, a gateway acknowledged messages for a stream
created 45 s earlier, and all of them were in `mqtt`.

**Cause.** The gateway resolved topics by its last image, and the leader of the `mqtt` shard checked only Kafka producers' keys.

**Fix.** That leader refuses a topic of another stream and fences the connection, so the device resends. It does so at once for a dead
gateway, and otherwise 1 s after the creation. A creation succeeds only when every node has it, or has been dead for 2 s.

**Rejected.** Refusing at once for every gateway drops QoS 0 messages in flight at each creation. Pausing a gateway without the controller
stops `mqtt` during every controller outage.

**Cost.** One trie lookup per publish to `mqtt`. A creation takes up to 3 s just after a node has failed.

**Test.** `StaleGatewayTest`.
