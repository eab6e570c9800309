# The commit accepts a CONNECT

**Problem.** A gateway answered a timeout or a pause with CONNACK 0x88 or 0x89, although the session shard could have committed that CONNECT.
The shard then tried to undo it, with a suspended and a fallback will. It could not undo a Clean Start (`refused-connect-ends-session`), and a retry could overtake the
report (`retry-overtakes-refusal`). MQTT.js stops after any negative CONNACK (`mqttjs-stops-after-retriable-connack`).

**Rule.** The commit accepts a CONNECT, and nothing undoes it. A negative CONNACK means no effect. After a transient failure the gateway closes the socket.

| Option (reasoned) | Verdict |
|---|---|
| Two phases | The window moves to the second phase, and a storm needs twice the commits. |
| Keep 0x89 where the request was never sent | It is true, but MQTT.js stops. |
| Discard the will of an unanswered CONNECT | It has canceled the previous will, so no will would report the absent device. |
| **Close, and treat it as a lost connection** | Chosen |

The shard's refusal of a replayed request is also a close, because the first transmission may have been accepted. A session that an unanswered CONNECT has created lasts
only for its will delay, and the next CONNECT replaces it. Ending it at once would publish that will early.

**Wrong guess.** The first commit made a stopping gateway publish the will of an unanswered CONNECT at once. That will now gets the grace period.

**Remains.** As after a lost CONNACK on any broker: Session Present = 1, an applied Clean Start, and the new will in place of the old.

**Checker.** `SessionLifetimeChecker`. With 0x89 for unanswered requests, seeds 0, 25, 48, 63, 75 and 93 of the first 150 failed at the commit that added it.

**Lines.** The gateway's part added 43 and deleted 35. The shard's part is counted in [entry 2002](2002-connection-state-machine.md).
