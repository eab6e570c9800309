# A new QoS 2 command got a packet id that its device still held

**Found** by a model tester. The cluster died between a PUBLISH and its PUBREL. After the restore, the device discarded a new command as a resend, and its outcome was `delivered`.

**Cause.** A packet id follows from the inbox sequence, which a restore or an accepted loss takes back.

**Fix.** For a session that is older than the shard's last loss, a PUBREL precedes the first PUBLISH of each QoS 2 message. A resend has none, because the id may then belong to that message.

The first version failed for devices that were connected in the backup: whatever arrived before that connection timed out counted as possibly sent. `LimitRestoredConnections` now records that those connections get nothing more.

| Option (reasoned) | Verdict |
|---|---|
| Skip sequences | The device keeps the id for ever, and the inbox reaches it within 65,535 messages |
| Release all ids at the first resume | 512 KiB of packets per device |
| Answer Session Present = 0 | The client would take its subscriptions for lost |
| Commit each PUBCOMP before the PUBLISH | Exact, but needs state per session and a round trip per message. Not built. |

**Left open.** If the connection breaks, or its gateway dies, before the device has read that PUBREL, the resend can still be discarded.

**Cost.** Two packets of 4 bytes per QoS 2 delivery, for the rest of such a session. It needs cluster version 4.

**Test.** `SessionRestoreTest.shouldReleasePacketIdsOfLostDeliveriesBeforeTheirReuse`.
