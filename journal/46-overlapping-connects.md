# Overlapping connections that do not wait for CONNACK

## Problem

`PipelinedPublishIT` opens 100 connections of one client id. Each writes CONNECT, a QoS 0 PUBLISH and DISCONNECT, and closes. On a loaded machine
it stored 96 messages, even after [entry 43](43-delayed-closed-connect.md), whose cause had only been inferred.

This time we logged every refusal with its ages. The test ran 20 cases on two cores at nice 10, with `-XX:ActiveProcessorCount=16` for four gateway
threads. Twelve busy loops took those cores for 0.6 s in every 1.6 s. Without that option a node has one gateway thread, and six cases lost nothing.

| Version | Lost of 2,000, per run | What the refusals showed |
|---|---|---|
| Before | 235, in 6 cases | There were 235 refusals. Each CONNECT counted as over 250 ms old at its first request. |
| Kernel arrival time and queues | 1 | The answer took 713 ms. |
| And the gateway's clock | 0, 5, 0 | One thread took 571 ms for a token, and lost that connection and the four behind it. |
| And announcements | 0, 0 | There was no refusal. Two runs cannot exclude a loss as rare as the previous one. |

## Causes

| Cause | Fix | Test, and its failure before the fix |
|---|---|---|
| For 300 ms after a stall, every CONNECT was dated back to the stall's start, and so seemed older than its predecessors. | `TCP_INFO` gives the time of the last input. | `ConnectArrivalTest`: dated 1 s too early |
| Gateways poll for a free session, so a later request could win and supersede those that had waited. | `ConnectQueues` | `OverlappingConnectsTest`: 6 of 8 accepted after commits stopped for 0.8 s |
| The limit of 1 s on that wait included the predecessor's commit. | It runs only once the owner has its CONNACK. | The same: 3 of 8 after 3.2 s |
| A client that was read between its write and its close counted as waiting, and superseded everything before it. | `ClientState.DISCONNECTING` | The same: 5 of 8 |
| A CONNECT that was queued in its gateway counted as having arrived at the start of its turn. | The request carries the real arrival. | The same: 1 of 2 |
| The request carried an age, so a stalled leader dated it to the end of the stall. | `GatewayClock` | The same: 1 of 2 after a pause of 0.7 s |
| The leader knew nothing of a CONNECT during its authentication. | `Request.AnnounceConnect` | The same, without an announcement: refused if the successor arrives 260 ms later |

Our first guess was the second row. The trace showed that the first row dominates. The stalled leader is our reading of the 713 ms, which the
test then reproduced.

## Options (reasoned, not built)

| Option | Why not |
|---|---|
| A wider window, or no order between closed clients | A retained "old" would replace "new". |
| Do not count authentication time as age | The same, whenever a pause begins during authentication. |
| A shorter backlog period after a stall | A CONNECT that did wait could count as new. |
| A second round trip to measure the transit time | A waiting successor could overtake the request in between. |
| Queue waiting clients too | CONNACK would wait for a frozen gateway. |

## What remains

`OverlappingConnectsTest` asserts each remaining window. A closed client is refused if a successor that arrived over 250 ms later gets the session before
the leader has heard of it, after 750 ms of silence, or 875 ms after its announcement. A successor that waits for CONNACK does not wait for it at all.
`ConnectionOrderTest` covers a publish whose gateway is silent for 300 ms. In each case the alternative is an unbounded wait or a wrong order.

`connection-order.pml` is unchanged. Queues only delay a request, and the model already lets any request be delayed.

## Cost (reasoned)

Each section from a gateway to a session shard has one more `long` and a clock read on each side. A CONNECT costs one `getsockopt` only within 300 ms of a stall.
A client that does not wait for CONNACK can wait 0.75 s behind a frozen gateway, or behind a slow login with its client id that then fails.
A leader keeps at most 1,024 queues of 32 entries. The path of a reading is unchanged.

## Why the simulator missed it

Its checkers allow the loss of unacknowledged messages, and they still do. Its sockets now report the arrival time. Seeds 0 to 299 pass.

## Independent review

The first two rows ran once on real processes behind TLS. After their first 15 s, the nodes shared three cores with twelve busy loops for 0.6 s in about every 2 s.

| Variation | Result |
|---|---|
| 600 overlapping connections with tokens, passwords and certificates, of which 400 alternate between three nodes | All were stored. |
| A pipelined login with a wrong password precedes each of a device's own | 90 of 90 were stored, and no refused message. The median CONNACK took 9 to 13 ms (worst 113), against 8 to 11 (worst 26) without it. |
| A failed login of the same client id, or 1,100 of others, while a device is authenticated (`shouldKeepQueuePositionWhileOtherLoginsFail`) | **The device lost its position in the queue in both cases.** |

An announcement now replaces and evicts nothing, and a cancellation names its own. Announcements may fill half of the table and half of a queue; further ones are ignored.
By reading, a CONNECT that waits for CONNACK neither enters a queue nor waits for one, and without pipelined packets it is not announced.
