# The end of a session left a hole in its connection's messages

**Found by** a tester who reviewed the fixes to connections (a model). A gateway's link to one storage node was cut for 7 s. Clients sent a QoS 2 publish, a QoS 1 publish and
DISCONNECT with an expiry of 0. For 21 of 60, only the second message was stored.

**Cause.** Once the drain has timed out, the session is closed in its stream shards. That fences its QoS 2 publishes, but not the others, which need no session.

**Fix.** The [exclusion of a refused connection](522-refused-publish-leaves-hole.md) now follows every fenced publish.

**Cost.** Any fenced operation can make its gateway resend the other batches in flight to that shard.

**Test.** `RefusedPublishOrderTest.shouldLeaveNoHoleBehindQos2PublishOfClosedSession`.
