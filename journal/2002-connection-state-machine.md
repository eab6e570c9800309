# One state machine for a session's connection

**Problem.** `Disconnect` ended a connection, amended its end or moved its time. `Attachment` had seven flags. A new gateway polled through a takeover,
and a new leader waited 150 ms for news of its predecessor's drains. Five packages formed a cycle.

**Design.** `ConnectionState` is logged and sealed, and `apply` asserts one start and one end for each connection. `AttachmentPhase` is the leader's part in memory, and `Receiver` has the
delivery state. `ConnectArbiter` holds a Connect. Drains are logged, and `Predecessors` indexes them with the due wills.

| Option (reasoned) | Why not |
|---|---|
| `Draining` as a state of the session | A drain outlasts its session, and a client id can have several. |
| Answer a conflict of epochs once too | Only the gateway can check the socket after it learns the new limit. |
| Accept a held request of a client that does not wait for CONNACK | It could take the session for a stalled gateway. The gateway repeats it in its turn. |
| Delete `ConnectQueues` and `ConnectTimes` | Such clients would lose their messages or their order. |
| Wait for the commit of a drain's end | It adds a commit to each takeover. A new leader asks again instead. |

**What failed.** With logged drains, a new leader published a will whose DISCONNECT the gateway had sent to the old one; the gateway now replays that request until its own answer.
After the split of `Attachment`, a detached connection that was queued for a broadcast had no `Receiver`. Existing tests found both.

**Checks.** `connection-order.pml` has held requests and drains: 528,744 states for three connections, and a counterexample for each of its 18 rules. Four connections were not checked again.
Without `QueryDrain`, the simulator's convergence checker failed seed 58 of the first 150.

**Deferred starts** are deleted. One that commit dc5d4cc left unresolved skips nothing, but can deliver records from just before its SUBSCRIBE.

| Production code | Added | Deleted |
|---|---|---|
| States, drains, the session clock and their migration | 2,524 | 2,294 |
| The split of `Attachment` and of the packages | 795 | 543 |
| Deferred starts | 239 | 294 |

**Cost.** A connection has one more object and map entry on its leader. Neither that nor the time of a CONNECT was measured.
