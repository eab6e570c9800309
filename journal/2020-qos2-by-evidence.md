# QoS 2 by evidence

**Problem.** After a gateway's crash, every QoS 2 entry that it might have written counted as started, and was delivered however old it was.
Three fixes had narrowed that range ([1225](1225-failover-delivers-long-expired-qos2.md), 1540) or ordered the drops around it (1160, 1161, 1221).
They slowed a QoS 2 backlog, dropped some messages before their expiry, and left the bug. In the other direction, a resend without DUP
that followed a new message was stored twice (143, 1320).

**Rule.** An expired message is resent only if a gateway has reported it as written. One that is in doubt gets only its PUBREL.
A PUBLISH with a held packet id and the same fingerprint is a resend, whatever its DUP flag or position.

## Options

| Question | Option | Outcome |
|---|---|---|
| The evidence | None: never resend after the expiry | Simplest, but it breaks MQTT-4.3.3-7 without any fault. |
| | One sequence per session | Wrong, by reading: entries below a gateway's position may have been withheld, or dropped by a report that was lost. |
| | The open exchanges, listed at a disconnect or takeover | Chosen (`MarkSent`). It is logged only if the list is not empty. |
| A lost drop, then a raised default expiry | Wait for each drop's commit | A dense backlog starves (1221). |
| | Remember until which offset or time a default applied | A shared member's shard has no cursor in the stream, and a time adds a window. |
| | Log each default; an increase marks the inboxes that a connection may have had | Chosen (`ExpiryResolver`). One commit per shard and change. |
| Which shards may hold an earlier connection's ids | Ask whether any id is held | A client that pipelines to two streams would be probed for ever. |
| | Ask whether more ids are held than this connection holds | Chosen (`PROBE_HELD_COUNT`). |

Two consequences were found while writing it. An id that a restarted client left in one shard survived its PUBREL in another, and would now
have dropped an equal message much later; PUBREL therefore also goes to such shards. PUBCOMP does not wait for them, or an outage of an
unrelated shard would stop the device. And without a send limit, all leases of a shared member are in doubt after a crash,
so a QoS 2 member over MQTT 3.1.1 holds 40 instead of 256.

## Checks

- `Qos2ExpiryChecker` with `SlowQos2Subscriber`. With entries in doubt treated as sent, 20 of seeds 0 to 99 fail (0, 5, 6, 8, ...; commit 5fe0d952).
- Simulated publishers now overtake their resends. With the rule on order restored, `ExactlyOnceChecker` fails 10 of those seeds (16, 20, 22, 25, ...).
- `qos2-delivery.pml` has counterexamples without `SENT_EVIDENCE` or `FORMER_EXPIRY`.
- `StockClientDeliveryIT`: Paho Java and Python, HiveMQ, MQTT.js and `mosquitto_sub` complete 50 lone PUBRELs over both versions.

**Size.** Deliveries: 712 lines of production code added and 675 deleted, which includes moving `OutboundDeliveries` out of `SessionConnection`.
The inbound part is counted in [2021](2021-gateway-connection-phases.md). The speed of a QoS 2 backlog was not measured again.

**Remains.** A client without state loses an exact repetition of an interrupted message under the same id, as MQTT-4.3.3-10 requires.
A shared member's leases in doubt are dropped if its session ends. The drop of a message above a connection's Maximum Packet Size does not
wait for its commit either, so after a crash a connection with a higher limit can get it behind a newer one; the model exempts that case.
