# After a loss, a device could discard the resend of a new QoS 2 message

**Left open by** [entry 2904](2904-packet-ids-after-a-loss.md). If a connection broke before the device had read the PUBREL that frees a lost delivery's packet id, the next connection got a resend without one.

**Cause.** The leader inferred that the id was free from "may have been sent".

**Rule.** After a loss, a QoS 2 PUBLISH is sent only once the log says that the device has freed its packet id.

**Fix.** `InvalidatePacketIds` gives each session the first sequence that it cannot have been sent. From there on, `PacketIdConfirmer` has the gateway send PUBRELs for 32 sequences, including future ones,
and commits the new bound after their PUBCOMPs. No PUBLISH at or above the bound has been sent, so every connection and leader may repeat those PUBRELs. A further loss lowers the bound again.

**Cost.** For the rest of a session that is older than a loss: one round trip to the device and one commit per 32 sequences, and 8 bytes in every session. Such a session's QoS 2 deliveries wait for those PUBCOMPs, which MQTT requires.
It needs cluster version 5, which every restored cluster has. A loss that was accepted in version 4 keeps the earlier rule.

**Tests.** `AcceptedLossTest.shouldDeliverMessageWithHeldPacketIdAfterItsFirstConnectionFails`, which fails without the fix, and `shouldDeliverMessagesWithHeldPacketIdsOnceIfLeaderChangesAtEachInstant`.
