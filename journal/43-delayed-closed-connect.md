# A closed client's CONNECT in a slow gateway

## Problem

On a loaded machine, the first case of `PipelinedPublishIT` stored 98 of 100 messages. Its connections share one client id and reach four
gateway threads. [The design](36-connection-order.md) refused a closed client after any conflict that its gateway handled over 250 ms after
the arrival. That measured the gateway's delay, and not the order of the connections: the conflict could come from an older connection, or from
another client id in the same hash bucket. The logs of that run do not record refusals, so this cause is inferred from the code.
`DelayedClosedConnectTest` reproduces it with a pause: three of its five cases got `SERVER_BUSY`.

## Options

| Option | Verdict (reasoned) |
|---|---|
| A longer timeout | It widens the window in which "old" follows "new", and a slower gateway still drops messages. |
| Exact epochs instead of hash buckets | It does not help when an older connection of the same client id conflicts. |
| No limit between closed clients | A message from a long pause would replace a much newer one. |
| **The leader reports how long ago the client id was last superseded** | Chosen. |

The leader records an order time for each CONNECT without a conflict. For a waiting client it is the current time. For a closed client it is
250 ms before its earliest arrival, which the request carries as an age. A gateway may raise the limit at any time for a CONNECT that arrived after
the order time. Only durations cross the network, and transit delays only cause refusals. If the round-trip time leaves the order undetermined,
the gateway repeats the request, at most three times.

## Cost and limits (reasoned)

Each connect costs a clock read on each side and a map update. A leader keeps 1,024 entries, about 90 kB. The path of a reading is unchanged.

Two closed clients that arrived within 250 ms, or that both waited in stalled gateways, are now both stored, in either order. Earlier, the one
that was handled second was dropped.

A delayed closed client is still refused without a newer connection if it meets a conflict after a change of leader or after 1,024 later connects
in its session shard, or if its arrival is dated back to before a predecessor's order time.

The simulator's checkers missed this because they allow the loss of unacknowledged messages. They have no rule for it yet.

## Independent review

`shouldRefuseAfterLeaderHasForgottenNewerConnection` delays a closed Clean Start CONNECT past a newer connection, and then past one failover, three failovers,
or 5,000 other connects. In each case it is refused and the newer session survives. Nothing was changed.
