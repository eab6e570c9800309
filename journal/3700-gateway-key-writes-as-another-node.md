# A gateway's key could write in another node's name, and stop storage nodes

**Found by** a review of every `GatewayMessage` against [the rule](2740-node-key-privileges.md) that a certificate names its node (a model).

**Cause.** The transport authorized the type and the sender, but three messages had contents that their handlers trusted.

| Message | With a gateway's key |
|---|---|
| `WriteRequest` | The writer id was not compared with the sender; only relays did that. A leader stores the writer's epoch and sequence, so by the code one batch fences another gateway or a session shard's wills, or makes their next publishes pass as duplicates. That outlasts the key's removal. |
| `WriteRequest`, `RelayRequest` | Their bytes are decoded in the handler, so one malformed byte threw on the storage node's loop. A record's body was stored unparsed. |
| `GatewayFrame` | `gatewayId` could name another node, whose liveness then decided drains and takeovers. |

**Rule.** A gateway's message names no node but its sender, and is decoded completely before a handler sees it.

**Fix.** `GatewayBatchCheck` walks the batches, operations and record bodies in `isAllowedFromGateway`. `GatewayFrame` checks its id, and `ChannelHeartbeat` the lengths of its arrays. No format changes.

**Cost.** With TLS, a gateway-only node's publishes are parsed twice, by their first receiver. It was not measured.

**Not covered.** Well-formed values that break an invariant of a handler were searched for only [later](3963-gateway-values-out-of-range.md), and the manual now says that a stolen key may stop nodes.

**Tests.** `NodePrivilegeTest.shouldDropWritesAndSessionFramesThatNameAnotherNode` and `shouldDropMalformedWritesAndHeartbeats` failed before, the second with the node's `DecodeException`.
`GatewayBatchCheckTest` has the bodies. `NodeKeyIT` sends with a stopped gateway's key to a real storage node, before and after its removal.
