# A topic's move from the catch-all stream needs no timer

**Problem.** A catch-all leader accepted a new stream's topics for 1 s, so that publishes in flight did not fail. Sessions routed the catch-all stream once when they learned of the
stream, and took 2 s for the end of those publishes. One that arrived in between could be delivered after its successor in the new stream.
The focused scenario `topic-takeover` showed that in 2 of 281 seeds.

**Rule.** A catch-all leader that knows of a stream refuses its topics. Every later leader knows of it too, because its election follows in the controller's log. The end offset of
such a leader is therefore the hand-off, and sessions wait for it in every catch-all shard.

| Option | Outcome |
|---|---|
| Keep the 1 s, and log its end in the shard | Exact, and small. Rejected because the first deliveries of each new stream would wait for that second. |
| Refuse at once, and close the connection | Rejected: it loses QoS 0 messages. |
| Refuse at once, and move the publish, as in a [split](2460-growth-by-handoff.md) | Chosen. The gateway encodes the record again, checks the new stream's rules, and opens the session there for QoS 2. |
| Also make the new stream wait for every catch-all shard | Not built: one unavailable shard would stop a new stream's publishes. |

**Remains.** Without that last step, a device that publishes through a gateway that knows the stream, and then reconnects to a gateway and a catch-all leader that both do not,
can have its later message ordered first. The creation returns only once every live node knows of it. Both timers stay in the code for cluster version 2.
