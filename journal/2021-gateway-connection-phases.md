# One state machine for the gateway's connection

**Problem.** A connection's state was an enum of four values and 26 flags in four classes of up to 600 lines. "This connection is ending" was
spread over eleven fields, and objects of one loop polled each other every 1 to 50 ms. A shard reported an operation's outcome by its
membership in two lists, whose combinations had seven meanings.

**Design.** `ConnectionPhase` has the transition table. A handler returns a `WaitReason`, and only the event for that reason resumes the
connection; the reasons are also a gauge. `InboundQos2` and `OutboundDeliveries` own the exchanges, and are created on first use.
A shard answers with an `OperationStatus`. `ConditionPoller`, `ClosedPublishers` and the polls of a takeover, a drain and a no-local SUBSCRIBE are gone.

## Options

| Question | Option | Outcome |
|---|---|---|
| Splitting input from the life cycle | A second object | Not built: it adds a header and a cache miss per reading. |
| | A superclass, `PacketInput` | Chosen. `InboundQos2` extends its table for the same reason. |
| Noticing the end of the input | Check inside `onData` | Wrong, by reading: TLS or WebSocket may still hold bytes, or consume some without calling it. |
| | A task after each event, and `onLayerInputConsumed` | Chosen (`ProgressCheck`). |
| Six phases | | A stopping gateway, an exceeded Receive Maximum and the search for a DISCONNECT would have stayed flags. There are nine. |

A connection now asks for deliveries only while it is `ESTABLISHED`, so fewer commands are written to a socket that is about to close.

**Checks.** Required transitions and the start of a wait are invariants, so the simulator fails on an invalid one. `ConnectionPhaseTest` checks the table,
the gauge and the progress events.

**Size.** 1,962 lines of production code added and 1,185 deleted, with the inbound part of [2020](2020-qos2-by-evidence.md).

**Remains.** An unanswered CONNECT still polls while its socket's state is undetermined, and a publish that waits for metadata retries at each sweep.
