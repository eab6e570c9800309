# A new stream's messages overtook older ones during an outage

**Found by** the author of `TakeoverOrder` (a model), who left it as an expected failure. With a shard of `mqtt` unavailable, or just after a session
shard's failover, a subscriber got a topic's messages from a new stream before the older ones from `mqtt`.

**Cause.** Only a session's own backlog in available shards held a newer stream back. Records that routing had yet to reach did not, and the offsets
at which the older records end were lost with the leader.

**Fix.** A new stream's records wait until routing has passed a confirmed offset in every shard of `mqtt`, and a backlog counts in unavailable shards
too. The bounds are logged, with the shards that have inherited retained messages. Without that, every later outage of a shard of `mqtt` would stop all
newer streams for resubscribing devices. A queue that has the newer records first is bypassed through the session's cursor.

**Cost.** A stream that is created during such an outage delivers nothing over MQTT until the shard returns. Each creation costs a barrier
and one operation in each session shard that reads `mqtt`.

**Test.** `TopicTransferTest`.
