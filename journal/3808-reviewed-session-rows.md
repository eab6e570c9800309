# Suspected session bugs that need no change, or stay open

A model reviewed each row against the present code, its tests and the earlier entries. No new reproduction was run for them.

| Row | Verdict | Evidence |
|---|---|---|
| `session-expires-early`, the 1 to 3 s until a leader notices an outage | No loss | That time has really passed, so no session ends before its interval. A CONNECT that arrives in it is credited, and a leader that is cut off commits no end. The other two cases are fixed: [3802](3802-expiry-behind-silent-gateway.md), [3804](3804-fast-clock-expires-session.md). |
| `equal-qos2-message-after-restart-dropped` | No fix is possible | MQTT.js 5.10 sends the same bytes, with DUP = 0, for a resend and for a new message ([825](825-equal-qos2-message-attempt.md)). MQTT-4.3.3-10 decides. |
| `expired-qos2-gets-only-pubrel` | No fix is possible | A socket write is not atomic with a commit. A resend would deliver an expired message that was never sent, against MQTT-3.3.2-5. The outcome is `unconfirmed` (`InDoubtExchangeTest`). |
| `sent-qos2-outlives-expiry` | Prescribed | MQTT-4.3.3-7 forbids expiry once the PUBLISH was sent. |
| `shared-qos2-in-doubt-dropped` | No fix is possible | The same doubt, and MQTT-4.8.2-5. Any window above 0 has the loss, and the member's Receive Maximum sets it. |
| `outcome-imprecision` | No wrong answer | `unconfirmed` says that the command may have been sent, a gap that the outcome is unknown, and `queued` that the entry is in the inbox. |
| `events-become-gaps` | A stated limit | Forty unmatched keys of 18 KB exceed their queue's part of a 768 MiB heap, and the gap counts them. The case that lost outcomes needlessly is fixed: [3805](3805-unreadable-command-blocks-outcomes.md). |
| `old-data-weaknesses` | No fix is possible | The old formats lack the tag ([2202](2202-rewriting-untagged-segments.md)) and the start offset ([2002](2002-connection-state-machine.md)). The first is rewritten by the scrubber, and the second skips no record. |
| `session-capped-at-30-days` | A stated limit | `max_session_expiry` allows 100 years, and MQTT 5 clients are told in CONNACK (`SessionLifetimeTest`). |
| `retained-quota-blocks-mqtt311-device` | No fix is possible | PUBACKs are ordered and cannot refuse. Storing the message without retaining it would acknowledge a retained message and lose it ([524](524-open-mqtt-ambiguities.md)). |
| `late-disconnect-extends-expiry` | No fix is possible | Reports of failed CONNECTs would not suffice: the attempts at a dead or cut-off gateway are never reported, so the device that stayed away still equals one that tried ([1760](1760-cut-off-gateway-loses-sessions.md)). |
| `stalled-gateway-reconnect-drops-qos0` | No fix is possible | Any finite wait has the loss, and an infinite one blocks the device after a power loss ([520](520-stalled-gateway-takeover.md)). Nothing was acknowledged. |
| `mosquitto-bridge-has-no-session` | The client's | Its CONNECT asks for no session. An override per client would be a feature. |
| `suspended-cluster-extends-expiry` | No fix is possible | It equals a forward step, where the other answer drops live commands ([2041](2041-elapsed-time.md)). |
| `subscribe-waits-for-shard` | No fix is possible | `NO_APPEND_TIME` in `subscription-start.pml` has the two histories. Only a new filter that overlaps the shard waits. |
| `cursors-pause-routing` | **Open** | Not attempted again. [Entry 100](100-backlog-scans-starve-commands.md#still-open-cursors-can-pause-routing) has two designs. |
