# A QoS 2 resend without DUP was not looked for in the former stream

**Found by** the tester of MQTT ingest (a model). A resend across a stream's creation was stored in both streams, and the next message with
its packet id in `mqtt` was dropped.

**Cause.** The gateway probed other streams, and released the id of an unauthorized publish, only for a PUBLISH with DUP.

**Fix.** A PUBLISH without DUP also probes the shards that earlier connections used and that may have had its topic. A second probe asks
whether the shard awaits any resend, and the connection stops probing a shard that does not. Every unauthorized QoS 2 publish of a
persistent session releases its id.

**Test.** `ResendProbeTest.shouldFindFirstAttemptOfPublishWithoutDuplicateFlag` and `shouldStopProbingShardThatAwaitsNoResend`;
`AuthenticationTest.shouldReleasePacketIdOfResentPublishThatIsNoLongerAllowed`.

**Cost and limits.** If a resumed session has published at QoS 2 to `mqtt`, its first QoS 2 publish to a newer stream waits for those shards
of `mqtt`. While one of them holds an abandoned id, and gets no new QoS 2 message from the connection, each such publish does.
