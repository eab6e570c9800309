# Unconfirmed leads

Testers (models) noted these and had no time for them. They are from reading the code unless a run is named. None has a test.

## Possible losses and wrong answers

- Three voters that all start without their volumes would form a new cluster and acknowledge writes.
- In three runs with partitions, librdkafka reported deliveries without an offset. The seven records that were checked were stored once.
- A cut-off node may answer with a stale 404 for a stream or group, or describe a group as `Dead`.
- `log export` printed up to 2,002 records that consumers no longer saw, probably because their segments awaited deletion.
- A deleted user's delayed will is published if a user of that name is created before it is due (one run).
- An open connection outlives its client's intermediate certificate.

## Possible hangs

- `ReplicaRemover` compares only a moved log's last entry. After an accepted loss, an uncommitted last entry would isolate the node.
- A survivor with an uncommitted chunk index may fail reads of a compacted topic.
- `ExpirySweeper` took about 60 s for 300 offline sessions (one run), so a fleet might delay retention for hours.
- A paused gateway whose id was taken over still held its MQTT client 60 s after it resumed (one run).
- After a voter had moved to another port without a change of `cluster.controllers`, `can-stop` on a gateway called it unanswering (one run).
- A wait of over 60 s for a quota probably fails a Java producer's sends.
- `frame_bytes` and `entry_bytes` above 32 MiB are not checked against the limit on messages between nodes.
- An empty CA file during a rotation, or a node's chain above 16 KiB, may cut nodes off. Their connections never update their keys.

## Operations

- A drain ignores the destination's heap.
- Scaling the Helm chart up after a removal reuses a refused node id. The HAProxy file never resolves host names again.
- MirrorMaker's synchronization of settings from Apache Kafka probably fails on unknown settings.
- The console cannot look up the client id `..` (one run).
