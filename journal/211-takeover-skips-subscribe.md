# A takeover skipped a SUBSCRIBE and stored the request behind it

**Found by** a tester who followed up on earlier finds (a model). Thirty clients sent SUBSCRIBE and a request together, and resumed at once
elsewhere. Every request was delivered, and no reply.

**Cause.** A displaced connection cannot call its session, but it went on with the publishes behind the call.

**Fix.** Once a SUBSCRIBE or UNSUBSCRIBE of a persistent session is skipped or left unanswered, `SkippedPublishes` drops every later
publish. None is acknowledged, so the client resends those with QoS 1 and 2. A session that ends with its connection is not affected.

**Test.** `ConnectionEndTest.shouldStoreNoPublishBehindSubscribeThatTakeoverInterrupts`.

**Cost and limits.** QoS 0 messages behind such a call are lost, and counted in `onelog_mqtt_publishes_refused_total`. Keeping them needs a
session shard that runs a displaced connection's calls ahead of its successor's.
