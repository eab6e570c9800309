# The list showed a dead gateway's devices as connected

**Found** by a model tester in a browser. The same device's own panel said "gateway out of contact".

**Cause.** A connection outlives its gateway by the grace period. Contact is the leader's state, and a `SessionSummary` has only replicated state.

**Fix.** `SessionListRoutes` asks the leaders to describe the connected sessions of a page, 128 at a time, and adds `is_gateway_in_contact`. The console and
`onelog device list` show it. A failed query gives null, shown as "unconfirmed", and is not repeated: one session whose description exceeds a message must not stop a listing.

**Cost.** One query per connected row. On three local nodes of a busy machine, the last four of six alternating listings of 15,000 sessions took 0.27 to 0.36 s if connected,
and 0.08 to 0.10 s if disconnected, which needs no such query. The first pair took 0.67 s and 0.39 s. Round trips between sites will add to that, and were not measured.

**Not chosen.** Asking only while some node is dead misses a gateway that restarted or lost one link. A flag in `SessionSummary` would cost nothing,
but needs a new cluster version, and these queries until that is active.

**Test.** `checkGatewayStates` and the CLI's assertion in `ConsoleIT`, with a grace period of an hour. The browser showed "connected" without the fix.
