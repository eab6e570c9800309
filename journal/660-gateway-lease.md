# 660: A revocation stayed pending while any gateway was dead

**Found by** a model's rerun of a script for due wills, whose `device revoke` no longer succeeded with two of five nodes down.

**Cause.** Since [journal 164](164-refused-connection-is-no-confirmation.md) only a gateway's answer confirmed a revocation, because an
isolated gateway kept its connections and buffered publishes without a time limit.

**Fix.** A gateway holds a lease of 30 s, which an up-to-date image renews if the node is alive in it. When it expires, the gateway closes its
connections and cancels its buffered publishes. A cancelled publish keeps its sequence, so one that the shard had executed keeps its outcome.
As at the hold timeout, a connection whose reading is paused first discards its input for up to 5 s, to find a DISCONNECT.
The lease is also checked before each send, which covers a paused process. The asking node counts a gateway as confirmed once it has
seen it dead for 33 s without losing the controller itself.

**Cost.** A revocation waits up to 36 s after a gateway's death. A gateway that loses its lease disconnects its devices, idle ones too, and their wills
follow; [session shards renew it too](800-controller-outage-disconnects-devices.md). The lease assumes that monotonic clocks run, at rates within 3%, and that no frame stays in the
network for longer than the margin.

**Test.** `AccessEnforcementTest.shouldConfirmRevocationOnceLeaseOfIsolatedGatewayHasExpired`. `DeviceSecurityIT` demanded `pending` for a frozen
gateway. It now demands no success within 30 s, a closed connection and a refused CONNECT.

## Users stay open: `isolated-node-keeps-access`

A storage node hears nothing from the others in two histories. In one they are down, and P5 requires it to serve a user's Kafka reads
without a time limit. In the other they have deleted that user. No lease satisfies both, so that deletion stays pending. The lease does end
the user's MQTT connections.
