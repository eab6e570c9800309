# A new QoS 2 message with a held packet id was dropped

**Found by** the tester of clients and connectors (a model). Of 40 Paho meters that were killed once, 15 to 22 lost a later reading that had
its PUBCOMP.

**Cause.** The interrupted exchange left its packet id held. The restarted client used the id again, and the shard, like the gateway within
a connection, deduplicated by the id alone.

**Fix.** A held id has a 64-bit fingerprint of its message (state change 13), and a different message is appended. DUP alone cannot decide,
since MQTT.js 5.10 resends without it. A meter may also repeat a payload, so an equal message without DUP is new once its connection has
appended another one to the shard (state change 14). Ids from earlier releases have no fingerprint, and DUP decides for them.

**Test.** `ExactlyOncePublishTest.shouldAppendDifferentMessageWithHeldPacketIdOnce` and
`shouldAppendEqualMessageWithoutDuplicateFlagAfterNewMessage`; `PublishTest.shouldAppendDifferentMessageWithPacketIdThatAwaitsPubRel`.

**Cost and limits.** 8 more bytes of log per QoS 2 publish and of memory per session row. A further id of the same session takes 16 bytes
per slot instead of 4. An equal message with the same id that is a connection's first to its shard cannot be told from a resend.
